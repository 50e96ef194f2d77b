//! Arithmetic modulo the generator of CRC-32, in its bit order: bit 31 is the coefficient of x^0.
//!
//! A CRC is linear. If a little-endian word `w` is combined by exclusive or into a message, `n`
//! bytes before its end, the message's CRC changes by `w` times x^(8n).

pub const ONE: u32 = 1 << 31;
/// x^32, which is also the generator without its highest term.
const X_POWER_32: u32 = 0xedb8_8320;

static WORD_SHIFT: Multiplier = Multiplier::new(X_POWER_32);

/// Multiplies many values by one factor. Item `[i][b]` is the product of `b << 8 * i`.
pub struct Multiplier([[u32; 256]; 4]);

impl Multiplier {
    pub const fn new(factor: u32) -> Self {
        let (mut tables, mut product, mut bit) = ([[0; 256]; 4], factor, 32);
        while bit > 0 {
            bit -= 1;
            tables[bit / 8][1 << (bit % 8)] = product;
            product = multiply_by_x(product);
        }
        while bit < 32 {
            let (sums, others) = tables[bit / 8].split_at_mut(1 << (bit % 8));
            let (product, mut index) = (others[0], 0);
            while index < sums.len() {
                others[index] = sums[index] ^ product;
                index += 1;
            }
            bit += 1;
        }
        Self(tables)
    }

    #[inline(always)]
    pub fn multiply(&self, value: u32) -> u32 {
        let look_up = |index: usize| self.0[index][(value >> (8 * index)) as usize & 0xff];
        look_up(0) ^ look_up(1) ^ look_up(2) ^ look_up(3)
    }
}

#[inline(always)]
const fn multiply_by_x(value: u32) -> u32 {
    value >> 1 ^ X_POWER_32 & (value & 1).wrapping_neg()
}

/// Multiplies by x^32.
#[inline]
pub fn shift_by_word(value: u32) -> u32 {
    WORD_SHIFT.multiply(value)
}

#[inline]
pub fn multiply(left: u32, right: u32) -> u32 {
    // An integer product of every fourth bit has at most 8 terms in a position, so its carries stay
    // in the three bits between the positions.
    const MASK: u64 = 0x1111_1111_1111_1111;
    let (left, right, mut product) = (u64::from(left), u64::from(right), 0);
    for phase in 0..4 {
        let mut sum = 0;
        for index in 0..4 {
            sum ^= (left & MASK << index) * (right & MASK << ((4 + phase - index) % 4));
        }
        product |= sum & MASK << phase;
    }
    (product >> 31) as u32 ^ shift_by_word((product << 1) as u32)
}

/// Returns x^(8 * `byte_count`).
pub fn compute_byte_shift(byte_count: u64) -> u32 {
    let bits = (0..u64::BITS - byte_count.leading_zeros()).rev();
    bits.fold(ONE, |power, bit| {
        let factor = ONE >> (8 * (byte_count >> bit & 1));
        multiply(multiply(power, power), factor)
    })
}

#[cfg(test)]
mod tests {
    use lakeseek_bench::model::{Random, Stream};

    use super::*;

    #[test]
    fn product_predicts_the_checksum_of_a_changed_message() {
        let mut random = Random::new(1, Stream::Row, 0);
        for length in [4, 5, 64, 1_000, 70_001] {
            for word in [u32::MAX, 1, ONE, random.sample_bits() as u32] {
                let mut message = Vec::from_iter((0..length).map(|_| random.sample_bits() as u8));
                let original = crc32fast::hash(&message);
                let offset = random.sample_below(length - 3);
                let target = message[offset as usize..].iter_mut();
                (target.zip(word.to_le_bytes())).for_each(|(byte, mask)| *byte ^= mask);
                let change = multiply(word, compute_byte_shift(length - offset));
                let shift = Multiplier::new(compute_byte_shift(length - offset));
                assert_eq!(shift.multiply(word), change);
                assert_eq!(crc32fast::hash(&message), original ^ change);
            }
        }
    }
}
