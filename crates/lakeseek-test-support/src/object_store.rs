//! The world's objects as an `ObjectStore`. The bucket `index` is the index store; any other holds
//! tables.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lakeseek_storage::Storage;
use object_store::path::Path;
use object_store::*;
use parking_lot::MutexGuard;

use crate::world::{Objects, Operation, Process, World, compute_etag};

#[derive(Clone)]
struct SimulatedStore(Arc<World>, Option<Process>);

impl World {
    /// Returns a handle without latency or faults, for a test's own use.
    pub fn open_storage(self: &Arc<Self>) -> Storage {
        Storage::with_object_store(Arc::new(SimulatedStore(self.clone(), None)))
    }

    /// Returns the objects that hold `path`, and its name among them.
    fn lock_objects<'a>(&self, path: &'a Path) -> (MutexGuard<'_, Objects>, &'a str) {
        match path.as_ref().strip_prefix("index/") {
            Some(name) => (self.objects.lock(), name),
            None => (self.table_objects.lock(), path.as_ref()),
        }
    }

    fn describe_object(&self, location: Path, bytes: &Bytes) -> ObjectMeta {
        let write_time = self.write_times.lock().get(location.as_ref()).copied();
        ObjectMeta {
            last_modified: write_time.unwrap_or_default(),
            size: bytes.len() as u64,
            e_tag: Some(compute_etag(bytes).0),
            version: None,
            location,
        }
    }
}

impl Process {
    pub fn open_storage(&self) -> Storage {
        let store = SimulatedStore(self.world.clone(), Some(self.clone()));
        Storage::with_object_store(Arc::new(store))
    }
}

impl SimulatedStore {
    async fn send_request<T: Send + 'static>(
        &self,
        (operation, path, byte_count): (Operation, &Path, usize),
        apply: impl FnOnce(&World, Path) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let index_path = path.as_ref().strip_prefix("index/");
        let (Self(world, process), path) = (self, path.clone());
        let Some(process) = process else {
            return apply(world, path);
        };
        let slow_prefixes = world.conditions.lock().slow_prefixes.clone();
        for (prefix, delay) in slow_prefixes {
            if format!("s3://{path}").starts_with(&prefix) {
                tokio::time::sleep(delay).await;
            }
        }
        let delay = (world.conditions.lock().data_file_delays.get(&process.node)).copied();
        if let Some(delay) = delay.filter(|_| path.extension() == Some("parquet")) {
            tokio::time::sleep(delay).await;
        }
        let is_failing = world
            .conditions
            .lock()
            .failing_prefixes
            .iter()
            .any(|prefix| format!("s3://{path}").starts_with(prefix));
        let reply = process.send_store_request(move |process| {
            process.world.record_event(&path);
            (!is_failing).then(|| apply(&process.world, path))
        });
        let reply = match index_path {
            Some(path) => (process.apply_partial_fault((operation, path, byte_count), reply)).await,
            None => reply.await,
        };
        reply.ok().flatten().unwrap_or_else(|| {
            let (store, source) = ("simulation", "injected store error".into());
            Err(Error::Generic { store, source })
        })
    }
}

fn reject_operation<T>() -> Result<T> {
    let source = "the simulation does not implement this operation".into();
    Err(Error::NotSupported { source })
}

#[async_trait]
impl ObjectStore for SimulatedStore {
    async fn put_opts(&self, path: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.send_request(
            (Operation::Write, path, data.content_length()),
            move |world, path| {
                let (bytes, (mut objects, name)) = (Bytes::from(data), world.lock_objects(&path));
                let etag = objects.get(name).map(|bytes| compute_etag(bytes).0);
                let is_permitted = match how.mode {
                    PutMode::Overwrite => true,
                    PutMode::Create => etag.is_none(),
                    PutMode::Update(expected) => etag == expected.e_tag,
                };
                if !is_permitted {
                    let (path, source) = (path.to_string(), "the condition is false".into());
                    return Err(Error::Precondition { path, source });
                }
                objects.insert(name.into(), bytes.clone());
                let now = lakeseek_runtime::get_wall_time();
                world.write_times.lock().insert(path.to_string(), now);
                Ok(PutResult {
                    e_tag: Some(compute_etag(&bytes).0),
                    version: None,
                    extensions: Default::default(),
                })
            },
        )
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.send_request((Operation::Read, path, 0), move |world, path| {
            let (objects, name) = world.lock_objects(&path);
            let bytes = objects.get(name).ok_or_else(|| Error::NotFound {
                path: path.to_string(),
                source: "no such key".into(),
            })?;
            let meta = world.describe_object(path.clone(), bytes);
            options.check_preconditions(&meta)?;
            let range = options.range.map(|range| range.as_range(meta.size));
            let range = range.unwrap_or(Ok(0..meta.size)).map_err(|error| {
                let (store, source) = ("simulation", error.into());
                Error::Generic { store, source }
            })?;
            let body = bytes.slice(range.start as usize..range.end as usize);
            Ok(GetResult {
                payload: GetResultPayload::Stream(stream::iter([Ok(body)]).boxed()),
                meta,
                range,
                attributes: Default::default(),
                extensions: Default::default(),
            })
        })
        .await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete = |world: &World, path: Path| {
            let (mut objects, name) = world.lock_objects(&path);
            objects.remove(name);
            Ok(path.clone())
        };
        let send_request = move |path| {
            let store = store.clone();
            async move {
                store
                    .send_request((Operation::Write, &path, 0), delete)
                    .await
            }
        };
        paths.and_then(send_request).boxed()
    }

    fn list(&self, directory: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, directory) = (self.clone(), directory.cloned().unwrap_or_default());
        let list = |world: &World, directory: Path| {
            let (objects, prefix) = world.lock_objects(&directory);
            let found = objects.iter().filter_map(|(name, bytes)| {
                let rest = name.strip_prefix(prefix)?.strip_prefix('/')?;
                let path = Path::parse(format!("{directory}/{rest}")).ok()?;
                Some(Ok(world.describe_object(path, bytes)))
            });
            Ok(stream::iter(Vec::from_iter(found)))
        };
        let listing = async move {
            store
                .send_request((Operation::Read, &directory, 0), list)
                .await
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        reject_operation()
    }

    /// The result has the objects' names, but not their sizes and times.
    async fn list_with_delimiter(&self, directory: Option<&Path>) -> Result<ListResult> {
        let names = memory::InMemory::new();
        let mut objects = self.list(directory);
        while let Some(object) = objects.try_next().await? {
            names.put(&object.location, PutPayload::new()).await?;
        }
        names.list_with_delimiter(directory).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        reject_operation()
    }
}

impl fmt::Debug for SimulatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("simulation")
    }
}

impl fmt::Display for SimulatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}
