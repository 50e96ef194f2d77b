//! The client's randomness, which a simulation can seed.

use rand::Rng;

#[cfg(not(test))]
pub(crate) fn draw_fraction() -> f64 {
    rand::rng().random()
}

#[cfg(test)]
thread_local! {
    pub(crate) static GENERATOR: std::cell::RefCell<rand::rngs::SmallRng> =
        std::cell::RefCell::new(rand::SeedableRng::seed_from_u64(0));
}

#[cfg(test)]
pub(crate) fn draw_fraction() -> f64 {
    GENERATOR.with_borrow_mut(Rng::random)
}

/// Returns a number below `count`, or 0 if that is 0.
pub(crate) fn draw_index(count: usize) -> usize {
    (draw_fraction() * count as f64) as usize
}
