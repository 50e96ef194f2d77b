# A tenant's token read another tenant's row through a join

**Found by** an independent check, on a real process.

**Symptom.** A row of tenant `a` had `list_id` 5, and only tenant `b` had a list with that id. The token of `a` got the row of `b`, although the joined index itself refused it.

**Cause.** A join matches one column, and no claim limits it. Only a sentence of the manual said so, and `lakeseek check` passed.

**Options.** Looking for a column with the tenant's name in the joined table misses any other name. A join on several columns would serve such tables, and is not built.

**Fix.** A JWT section with `key_claims` is refused unless its `shared_indexes` lists every joined index. A `key_claim` needs no such list, because it serves one listener with a common catalog.

**Test.** `test_a_tenant_joins_only_an_index_that_is_declared_as_shared`.

**Cost.** One more line in such a configuration.
