# Deletes wait for the rebuild after a key is widened (open)

**Symptom.** After the key column changes its type, the served generation follows no commit until the rebuild ends. Its answers are exact for their snapshot and report their lag, but a later delete waits.

**Which changes do that.**

| Change of the key | Result |
|---|---|
| `int` to `long`, or a decimal's precision | The keys keep their bytes, and there is no rebuild |
| An overwrite with another schema, or the end of Delta Lake's column mapping | Every file is new, so following that commit would take as long as the rebuild |
| Delta Lake's type widening from an integer to a decimal, or to a higher scale | The files stay, and the bytes of every key change. This is the bug |
| Another `initial-default` | The same, but Iceberg's specification forbids it |

**Options,** none of them built:

| Option | Verdict |
|---|---|
| Do without the column, as for a retyped order or sum column | An index cannot do without its key |
| Publish only the deletes | An answer would match no snapshot |
| Keep the earlier type in the served schema, and narrow the keys of new files | Answers would name a snapshot and have another type. One key such as 1.5 would make its file unreadable, and turn stale answers into refusals |
| Refuse all keys until the rebuild ends | The promise for an index that falls behind is a stale answer |
| Store each generation's key encoding, and map the widened keys to it | The fix. It changes the manifest, and the hash by which three clients route. The formats of 0.4.0 were frozen |

**Test.** `test_a_delete_is_served_during_the_rebuild_for_a_widened_key` is an expected failure. It also checks the answers during and after the rebuild.
