//! The generations that a session advances.

use std::time::Duration;

use lakeseek_source::TableState;

use crate::leader::build::Build;
use crate::leader::build_state::BuildState;

/// A replacement can be published only if no other version was published during its last step, so
/// the active generation pauses for this long at the start of each such step. The pause doubles
/// whenever it was too short. Steps get shorter as the replacement catches up.
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A commit can wait for two pauses, and must still be served within 3 minutes.
const MAX_SWITCHOVER_PAUSE: Duration = Duration::from_secs(40);

/// The *current* build continues the active version. There is none without such a version, or if its
/// metadata is lost or not trusted. The *replacement* is the first version of a new generation.
#[derive(Default)]
pub(super) enum Builds {
    #[default]
    Empty,
    /// No generation follows the table until the replacement is published.
    Building {
        replacement: Box<Build>,
    },
    Following {
        current: Box<Build>,
    },
    Rebuilding {
        current: Box<Build>,
        replacement: Box<Build>,
    },
}

impl Builds {
    pub fn get_current(&self) -> Option<&Build> {
        match self {
            Self::Following { current } | Self::Rebuilding { current, .. } => Some(current),
            Self::Empty | Self::Building { .. } => None,
        }
    }

    pub fn get_current_mut(&mut self) -> Option<&mut Build> {
        match self {
            Self::Following { current } | Self::Rebuilding { current, .. } => Some(current),
            Self::Empty | Self::Building { .. } => None,
        }
    }

    pub fn get_replacement(&self) -> Option<&Build> {
        match self {
            Self::Building { replacement } | Self::Rebuilding { replacement, .. } => {
                Some(replacement)
            }
            Self::Empty | Self::Following { .. } => None,
        }
    }

    pub fn get_replacement_mut(&mut self) -> Option<&mut Build> {
        match self {
            Self::Building { replacement } | Self::Rebuilding { replacement, .. } => {
                Some(replacement)
            }
            Self::Empty | Self::Following { .. } => None,
        }
    }

    /// The current build comes first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Build> {
        self.get_current().into_iter().chain(self.get_replacement())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Box<Build>> {
        let builds = match self {
            Self::Empty => [None, None],
            Self::Building { replacement: build } | Self::Following { current: build } => {
                [Some(build), None]
            }
            Self::Rebuilding {
                current,
                replacement,
            } => [Some(current), Some(replacement)],
        };
        builds.into_iter().flatten()
    }

    pub fn start_replacement(&mut self, build: Build) {
        let replacement = Box::new(build);
        *self = match std::mem::take(self) {
            Self::Empty | Self::Building { .. } => Self::Building { replacement },
            Self::Following { current } | Self::Rebuilding { current, .. } => Self::Rebuilding {
                current,
                replacement,
            },
        };
    }

    pub fn discard_replacement(&mut self) {
        *self = match std::mem::take(self) {
            Self::Empty | Self::Building { .. } => Self::Empty,
            Self::Following { current } | Self::Rebuilding { current, .. } => {
                Self::Following { current }
            }
        };
    }

    pub fn discard_current(&mut self) {
        *self = match std::mem::take(self) {
            Self::Empty | Self::Following { .. } => Self::Empty,
            Self::Building { replacement } | Self::Rebuilding { replacement, .. } => {
                Self::Building { replacement }
            }
        };
    }

    /// Call it once the replacement is published.
    pub fn promote_replacement(&mut self) {
        *self = match std::mem::take(self) {
            Self::Building { replacement } | Self::Rebuilding { replacement, .. } => {
                Self::Following {
                    current: replacement,
                }
            }
            builds @ (Self::Empty | Self::Following { .. }) => builds,
        };
    }

    pub fn is_building(&self) -> bool {
        match self {
            Self::Empty => false,
            Self::Following { current } => current.state.has_steps(),
            Self::Building { .. } | Self::Rebuilding { .. } => true,
        }
    }

    pub fn is_reindexing(&self) -> bool {
        self.get_current()
            .is_some_and(|build| build.state.reindexing.has_work())
    }

    /// Returns whether the replacement needs the current generation to publish nothing.
    pub fn is_current_paused(&self) -> bool {
        self.get_replacement().is_some_and(|build| {
            let pause = compute_switchover_pause(build.superseded_step_count);
            build
                .get_step_duration()
                .is_some_and(|duration| duration < pause)
                || build.purge_schedule.get_pinned_poll().is_some()
        })
    }
}

/// Returns whether the records of `build` remain valid for `table`.
pub(super) fn can_follow(build: &BuildState, table: &TableState) -> bool {
    let mut field_ids = build.definition.list_field_ids().into_iter();
    build.table_uuid == table.table_uuid
        && field_ids.all(|field_id| table.schema.preserves_values(&build.schema, field_id))
}

fn compute_switchover_pause(superseded_count: u32) -> Duration {
    (SWITCHOVER_TIMEOUT * 2_u32.saturating_pow(superseded_count)).min(MAX_SWITCHOVER_PAUSE)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_switchover_pause_stops_doubling() {
        let pauses = [0, 1, 3, 6, u32::MAX].map(super::compute_switchover_pause);
        assert_eq!(pauses.map(|pause| pause.as_secs()), [5, 10, 40, 40, 40]);
    }
}
