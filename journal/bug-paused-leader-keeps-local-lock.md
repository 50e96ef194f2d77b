# A leader that was paused inside a local write was never replaced

**Found by** an independent check of catalogs and object stores.

**Symptom.** With a local index store, SIGSTOP at the wrong moment left the cluster without a leader for as long as the pause lasted.

**Cause.** A conditional write held `flock` across its comparison and rename, and nobody can break that lock.

**Fix.** Exclusion no longer depends on the lock. A writer announces its file under `NAME.commit#NUMBER`, and deletes all other such files before it compares. If writer A renames between B's comparison and B's rename, B's listing missed A's file, so A announced later, listed B's file and deleted it; B's rename then fails. The lock remains to avoid repetitions and to exclude release 0.2.0. A writer that gives up on it after 200 ms also deletes that release's staged files.

**Rejected.** Links to numbered names need no lock, but release 0.2.0 and backup tools read the plain name.

**Tests.** `local_conditional_writes_stay_atomic_while_a_paused_writer_holds_the_lock`.

**Cost.** A rename and a listing for each conditional write. During an upgrade, a 0.2.0 writer is not excluded if the paused holder resumes, and the 0.2.0 writer stages and syncs its file, all between another writer's listing and rename.
