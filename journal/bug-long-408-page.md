# A gateway's long page with status 408 is not retried

**Found by** an independent tester of the fixes (a model).

**Symptom.** With such pages on 10% of the reads, both workers were quarantined, and a build was unfinished after 100 s.

**Cause.** A page that exceeds the requested range is a client error. `IsGatewayResponse` retries it only for 2xx, 404 and 5xx.

**Open,** and no fix was tried.

**Test.** The expected failure `S3ResponseTest.RetriesALongPageWithStatus408`.
