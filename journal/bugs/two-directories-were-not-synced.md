# Two commands left a directory unsynced

**Found by** an independent review of the code, and confirmed with `strace`.

**Symptom.** A power loss could take the `members.json` of all replicas but the first after `cluster init --skip-state`, and an archive's directory with all its objects. Neither loss was observed: on ext4, any sync commits all names.

**Cause.** Only the installation of a state synced a replica's directory after the link. An archive synced the parent of a directory only in the write that created it, which may have failed or been killed in between.

**Fix.** `cluster init` syncs after each link. Each write of an object syncs every directory from the object's up to the archive's.

**Cost.** One sync for each replica, and one or two of unchanged directories for each object.

**Tests.** `TestInitWithoutAStateSyncsItsLinks` and `TestArchiveSyncsADirectoryThatAnInterruptedWriteCreated`.
