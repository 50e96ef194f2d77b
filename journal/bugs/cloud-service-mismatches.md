# Six mismatches with the cloud services

None gave a wrong answer. All were found by reading the services' documentation, and none was tested against a cloud.

| Mismatch | Fix | Rejected |
|---|---|---|
| With any endpoint, a directory bucket got no session | An endpoint of AWS selects the zonal endpoint, with FIPS if it had that | Sending `CreateSession` to the regional endpoint, which serves no directory bucket |
| Only two AWS partitions were known, so the others counted as another store | One table of domains, checked against botocore's `partitions.json` | A dependency on the AWS SDK for seven lines |
| Azure hosts with a DNS zone were invalid | They are parsed, still only within Azure's domains | |
| A conditional write failed at the first 503 `SlowDown` | It is repeated. If the repetition fails in any way, the outcome is unknown | Treating 503 as a refusal. The first write may have happened, and the repetition would then report a conflict with itself |
| `s3.cross-region-access-enabled` was ignored | `HeadBucket` gives the region when credentials are vended | Following each 301, which costs a lookup a second round trip |
| The manual omitted the permission for S3 Tables, and that `verify` cannot list them | The manual says both | |

**Wrong guess:** that a throttled write should also wait for `Retry-After` and be repeated. An existing test showed a caller blocked for 30 s, with a condition that would be outdated by then.
