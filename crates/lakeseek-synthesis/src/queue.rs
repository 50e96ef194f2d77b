//! Decides which task an idle worker runs next. It does no I/O.
//!
//! A failed task returns to the queue. Once the queue is empty, tasks that take unusually long are
//! repeated beside their earlier attempts, and the first result counts.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

/// An attempt is a straggler after this multiple of the mean duration of its kind of task.
const STRAGGLER_FACTOR: u32 = 2;
const MIN_STRAGGLER_AGE: Duration = Duration::from_secs(1);
/// Applies until a task of the kind has succeeded.
const INITIAL_STRAGGLER_AGE: Duration = Duration::from_secs(10);
/// A repetition is itself repeated after this multiple of the straggler age.
const REPETITION_AGE_FACTOR: u32 = 4;
/// If the emulator is what is slow, each repetition adds to its load and fills its disk.
const MAX_REPETITIONS_PER_PEER: usize = 2;

struct TaskState {
    /// The emulator to which the task uploads. Tasks with and without one are the two kinds.
    peer_index: Option<usize>,
    /// The start times of the running attempts, in ascending order.
    attempts: Vec<Instant>,
    failure_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub task_index: usize,
    start: Instant,
}

pub struct Queue {
    tasks: Vec<TaskState>,
    pending: VecDeque<usize>,
    /// The tasks that have an attempt and no result.
    running: BTreeSet<usize>,
    /// By kind, the total duration and the number of the successful attempts.
    durations: [(Duration, u32); 2],
    pub repetition_count: u64,
}

impl Queue {
    /// `peer_indexes` has an item for each task, in the order in which they start.
    pub fn new(peer_indexes: impl Iterator<Item = Option<usize>>) -> Self {
        let tasks = Vec::from_iter(peer_indexes.map(|peer_index| TaskState {
            peer_index,
            attempts: Vec::new(),
            failure_count: 0,
        }));
        Self {
            pending: (0..tasks.len()).collect(),
            tasks,
            running: BTreeSet::new(),
            durations: Default::default(),
            repetition_count: 0,
        }
    }

    pub fn start_attempt(&mut self, now: Instant) -> Option<Attempt> {
        let task_index = (self.pending.pop_front()).or_else(|| self.find_straggler(now))?;
        self.repetition_count += u64::from(!self.running.insert(task_index));
        self.tasks[task_index].attempts.push(now);
        Some(Attempt {
            task_index,
            start: now,
        })
    }

    /// Returns whether this is the task's first result.
    pub fn complete_attempt(&mut self, attempt: Attempt, now: Instant) -> bool {
        let is_first = self.running.remove(&attempt.task_index);
        if is_first {
            let kind = usize::from(self.tasks[attempt.task_index].peer_index.is_some());
            let (total, count) = &mut self.durations[kind];
            (*total, *count) = (*total + (now - attempt.start), *count + 1);
        }
        is_first
    }

    /// Ends `attempt` without a result, as when its worker has died.
    pub fn cancel_attempt(&mut self, attempt: Attempt) {
        let attempts = &mut self.tasks[attempt.task_index].attempts;
        if let Some(index) = attempts.iter().position(|start| *start == attempt.start) {
            attempts.remove(index);
        }
        if attempts.is_empty() && self.running.remove(&attempt.task_index) {
            self.pending.push_front(attempt.task_index);
        }
    }

    /// Returns how often the task has failed.
    pub fn fail_attempt(&mut self, attempt: Attempt) -> u32 {
        self.cancel_attempt(attempt);
        let task = &mut self.tasks[attempt.task_index];
        task.failure_count += 1;
        task.failure_count
    }

    fn find_straggler(&self, now: Instant) -> Option<usize> {
        let (mut repetition_counts, mut stragglers) = (HashMap::new(), Vec::new());
        for &index in &self.running {
            let task = &self.tasks[index];
            let (start, is_repeated) = (task.attempts.last()?, task.attempts.len() > 1);
            let factor = if is_repeated {
                REPETITION_AGE_FACTOR
            } else {
                1
            };
            if now - *start >= factor * self.compute_straggler_age(task) {
                stragglers.push((start, index));
            } else if is_repeated && task.peer_index.is_some() {
                *repetition_counts.entry(task.peer_index).or_insert(0) += 1;
            }
        }
        stragglers.retain(|(_, index)| {
            let count = repetition_counts.get(&self.tasks[*index].peer_index);
            count.is_none_or(|count| *count < MAX_REPETITIONS_PER_PEER)
        });
        stragglers.into_iter().min().map(|(_, index)| index)
    }

    fn compute_straggler_age(&self, task: &TaskState) -> Duration {
        let (total, count) = self.durations[usize::from(task.peer_index.is_some())];
        let age = (STRAGGLER_FACTOR * total).checked_div(count);
        age.unwrap_or(INITIAL_STRAGGLER_AGE).max(MIN_STRAGGLER_AGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_all(queue: &mut Queue, now: Instant) -> Vec<Attempt> {
        std::iter::from_fn(|| queue.start_attempt(now)).collect()
    }

    fn list_indexes(attempts: &[Attempt]) -> Vec<usize> {
        attempts.iter().map(|it| it.task_index).collect()
    }

    #[test]
    fn a_failed_or_cancelled_task_runs_again() {
        let (mut queue, now) = (Queue::new([Some(1), None].into_iter()), Instant::now());
        for expected_count in 1..=3 {
            let attempts = start_all(&mut queue, now);
            assert_eq!(list_indexes(&attempts), [0, 1]);
            queue.cancel_attempt(attempts[1]);
            assert_eq!(queue.fail_attempt(attempts[0]), expected_count);
        }
        assert_eq!(queue.repetition_count, 0);
    }

    #[test]
    fn stragglers_are_repeated_two_at_a_time_for_each_peer_and_one_result_counts() {
        let peers = [1, 1, 1, 1, 2].map(Some);
        let (mut queue, start) = (Queue::new(peers.into_iter()), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let first = start_all(&mut queue, start);
        assert!(queue.complete_attempt(first[0], get_time(5)));
        assert_eq!(start_all(&mut queue, get_time(9)), []);
        let second = start_all(&mut queue, get_time(10));
        assert_eq!(list_indexes(&second), [1, 2, 4]);

        assert!(queue.complete_attempt(second[0], get_time(15)));
        assert!(!queue.complete_attempt(first[1], get_time(15)));
        assert!(queue.complete_attempt(second[2], get_time(15)));
        // A task with a result does not return to the queue.
        queue.fail_attempt(first[4]);
        let third = start_all(&mut queue, get_time(15));
        assert_eq!(list_indexes(&third), [3]);
        assert!(queue.complete_attempt(third[0], get_time(20)));

        // Both attempts at the last task hang.
        assert_eq!(start_all(&mut queue, get_time(49)), []);
        assert_eq!(list_indexes(&start_all(&mut queue, get_time(50))), [2]);
    }
}
