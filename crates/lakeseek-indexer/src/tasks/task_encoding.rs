//! Encodes tasks with one copy of each delete file, for `#[serde(with)]`.
//!
//! Every delete file of an upsert table applies to every older data file, so a copy in each task
//! would take space that is quadratic in the number of files.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use lakeseek_source::{DeleteFile, DeleteGroup, FileTask};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Precedes the start and the length of a group in `delete_files`, in the first list of a task. For
/// release 0.4.0 it is an invalid index, so that release cannot run the task without the group.
const GROUP_MARKER: u32 = u32::MAX;

#[derive(Default, Serialize, Deserialize)]
struct EncodedTasks {
    delete_files: Vec<Arc<DeleteFile>>,
    /// Each task has empty delete lists, and the indexes into `delete_files` for each list.
    tasks: Vec<(FileTask, Vec<Vec<u32>>)>,
}

pub fn serialize<S: Serializer>(tasks: &[FileTask], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut encoded, mut indexes) = (EncodedTasks::default(), HashMap::new());
    let mut group_starts = HashMap::new();
    for mut task in tasks.iter().cloned() {
        let mut encode_file = |file: Arc<DeleteFile>| {
            *indexes.entry(Arc::as_ptr(&file)).or_insert_with(|| {
                encoded.delete_files.push(file);
                encoded.delete_files.len() as u32 - 1
            })
        };
        let lists = task.get_delete_lists_mut().into_iter().map(std::mem::take);
        let lists = lists.map(|list| list.into_iter().map(&mut encode_file).collect());
        let mut lists: Vec<Vec<_>> = lists.collect();
        for group in task.get_delete_groups() {
            let files = group.get_files();
            let start = *group_starts.entry(Arc::as_ptr(group)).or_insert_with(|| {
                encoded.delete_files.extend_from_slice(files);
                encoded.delete_files.len() - files.len()
            });
            lists[0].extend([GROUP_MARKER, start as u32, files.len() as u32]);
        }
        encoded.tasks.push((task, lists));
    }
    encoded.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<FileTask>, D::Error> {
    let EncodedTasks {
        delete_files,
        tasks,
    } = EncodedTasks::deserialize(deserializer)?;
    let mut groups = HashMap::new();
    let tasks = tasks.into_iter().map(|(mut task, mut index_lists)| {
        if let (FileTask::IndexFile { delete_groups, .. }, [indexes]) =
            (&mut task, &mut index_lists[..])
        {
            while let [.., GROUP_MARKER, start, length] = indexes[..] {
                indexes.truncate(indexes.len() - 3);
                let group = groups.entry((start, length)).or_insert_with(|| {
                    let files = delete_files.get(start as usize..)?.get(..length as usize)?;
                    DeleteGroup::new(files.to_vec()).map(Arc::new)
                });
                delete_groups.insert(0, group.clone()?);
            }
        }
        for (list, indexes) in task.get_delete_lists_mut().into_iter().zip(index_lists) {
            let files = indexes
                .iter()
                .map(|index| delete_files.get(*index as usize).cloned());
            *list = files.collect::<Option<_>>()?;
        }
        Some(task)
    });
    (tasks.collect::<Option<_>>())
        .ok_or_else(|| Error::custom("an index exceeds delete_files, or a group is invalid"))
}

/// The encoding in a stored plan. Releases up to 0.3.2 stored most plans as a plain list.
pub mod stored {
    use super::*;

    pub use super::serialize;

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<FileTask>, D::Error> {
        deserializer.deserialize_any(TasksVisitor)
    }

    struct TasksVisitor;

    impl<'de> Visitor<'de> for TasksVisitor {
        type Value = Vec<FileTask>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list of tasks, or a map with delete_files and tasks")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(list))
        }

        fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
            super::deserialize(MapAccessDeserializer::new(map))
        }
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_metadata::StoredFormat;
    use lakeseek_source::{DataFile, DeleteKind, FileScan};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Plan {
        #[serde(with = "stored")]
        tasks: Vec<FileTask>,
    }

    impl StoredFormat for Plan {
        const MAGIC: [u8; 4] = *b"TEST";
        const FORMAT_VERSION: u8 = 2;
    }

    #[test]
    fn stored_tasks_share_their_deletes() {
        let file = DataFile {
            path: "data".into(),
            size_bytes: 1,
            record_count: 1,
            sequence_number: 0,
            partition_values: Default::default(),
        };
        let build_delete = |sequence_number| DeleteFile {
            path: "deletes".into(),
            record_count: 1,
            sequence_number,
            partition_values: Default::default(),
            is_global: false,
            kind: DeleteKind::Position,
        };
        let scan = FileScan {
            file,
            deletes: (0..100).map(build_delete).map(Arc::new).collect(),
        };
        let build_group = |field_id| {
            let files = (0..200).rev().map(|sequence_number| DeleteFile {
                kind: DeleteKind::Equality {
                    field_ids: vec![field_id],
                },
                ..build_delete(sequence_number)
            });
            Arc::new(DeleteGroup::new(files.map(Arc::new).collect()).unwrap())
        };
        let delete_groups = [1, 2].map(build_group);
        for task_count in [2, 1_000] {
            let build_task = |file_id| FileTask::IndexFile {
                file_id,
                scan: scan.clone(),
                delete_groups: delete_groups.to_vec(),
            };
            let plan = Plan {
                tasks: (0..task_count).map(build_task).collect(),
            };
            let bytes = plan.encode();
            assert!(bytes.len() < 500_000);
            assert_eq!(Plan::decode("plan", &bytes).unwrap().tasks, plan.tasks);
        }
    }
}
