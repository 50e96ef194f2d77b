# A partly written configuration file turned authentication off

**Found by** an independent check, on a real process.

**Symptom.** The file of a loopback node ended before `[[auth.tokens]]`. After 1.4 s, a request without a token got rows. A cut before a join's `columns`, a second key claim or `required_scope` widens access on any address.

**Cause.** The automatic reload took two equal polls for a complete file. A writer that stalls, dies or fills its disk leaves a valid prefix for longer.

**Options.** Refusing every prefix of the applied text would also refuse the removal of the last index, and miss a prefix of an edited file. An end marker would be a new requirement for every file.

**Fix.** Only SIGHUP applies a file that omits one of those four restrictions. A cut can still drop a rate limit, `max_reads` or a whole index, until the file is complete.

**Test.** `test_only_a_signal_applies_a_file_that_omits_a_restriction`.

**Cost.** Those four deliberate changes need a signal or a restart.
