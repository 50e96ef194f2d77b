//! Runs the batches of new files of a step before that step is planned.
//!
//! The output of a batch depends only on its request. So a step takes the output of a forecast's batch
//! if its own request is equal, and a wrong forecast costs only work.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::StepPlan;
use crate::error::TaskError;
use crate::tasks::batch::{
    BatchOutput, estimate_transfer_bytes, extend_batches, split_into_batches,
};
use crate::tasks::dispatch::Dispatcher;
use crate::tasks::schedule::{Schedule, Urgency};

/// Dropping it cancels the batches. Their objects are then garbage.
pub(crate) struct EarlyBatches {
    pub forecast: Arc<StepPlan>,
    pub(super) schedule: Arc<Schedule>,
    /// By the index of the batch.
    pub(super) tasks: BTreeMap<usize, AbortOnDropHandle<Result<BatchOutput, TaskError>>>,
}

impl EarlyBatches {
    /// Deletes wait for their step, because they probe the version that precedes it.
    pub fn start(mut forecast: StepPlan, dispatcher: &Arc<Dispatcher>, urgency: Urgency) -> Self {
        let (tasks, slot_count) = (&forecast.tasks, dispatcher.count_slots());
        let delete_count = tasks.partition_point(|task| !task.is_new_file());
        forecast.batches = split_into_batches(&tasks[..delete_count], slot_count, 1);
        let first_index = forecast.batches.len();
        extend_batches(&mut forecast.batches, tasks, slot_count, 1);
        let (indexes, forecast) = (first_index..forecast.batches.len(), Arc::new(forecast));
        let batches = indexes.clone().map(|index| forecast.get_batch(index));
        let workload = batches.map(estimate_transfer_bytes).collect();
        let schedule = Arc::new(dispatcher.plan_schedule(workload, urgency));
        let slots = Arc::new(Semaphore::new(slot_count));
        let start_batch = |batch_index| {
            let (forecast, dispatcher) = (forecast.clone(), dispatcher.clone());
            let (schedule, slots) = (schedule.clone(), slots.clone());
            let task = tokio::spawn(async move {
                let _slot = slots.acquire().await;
                let request = Box::new(forecast.build_request(batch_index));
                Box::pin(dispatcher.run_batch(&request, &schedule)).await
            });
            (batch_index, AbortOnDropHandle::new(task))
        };
        let tasks = indexes.map(start_batch).collect();
        Self {
            forecast,
            schedule,
            tasks,
        }
    }

    /// Gives `plan` the forecast's batches, and the tasks of those whose requests are equal.
    pub fn attach_to(mut self, plan: &mut StepPlan, slot_count: usize) {
        let forecast = &self.forecast;
        if !plan.tasks.starts_with(&forecast.tasks) {
            return;
        }
        plan.batches = forecast.batches.clone();
        extend_batches(&mut plan.batches, &plan.tasks, slot_count, 1);
        (self.tasks)
            .retain(|index, _| forecast.build_request(*index) == plan.build_request(*index));
        if !self.tasks.is_empty() {
            *plan.early_batches.get_mut() = Some(self);
        }
    }
}
