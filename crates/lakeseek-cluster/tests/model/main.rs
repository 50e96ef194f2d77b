//! Exhaustive checks of small instances of the protocols. Each model has deliberately broken
//! variants, and the checker must find a counterexample for every one.

mod freezing;
mod merging;
mod publication;
mod starting;
mod succession;
mod voting;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

fn run_checker<M>(model: M) -> impl Checker<M>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Clone + PartialEq>
        + Debug
        + Send
        + Sync
        + 'static,
{
    let thread_count = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(4);
    let builder = model.checker().threads(thread_count);
    let checker = builder
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!(
        "{:?}: {} states",
        checker.model(),
        checker.unique_state_count()
    );
    checker
}
