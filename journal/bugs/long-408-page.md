# A gateway's long page with status 408 was not retried

**Found by** an independent tester of the fixes (a model).

**Symptom.** With such pages on 10% of the reads, both workers were quarantined, and a build was unfinished after 100 s.

**Cause.** A page that exceeds the requested range is a client error. `IsGatewayResponse` retried it only for 2xx, 404 and 5xx.
The SDK did not retry short pages with status 400, 403 or 520 either.

**Fix.** An error of any status is retried if its body was cut off, or if it is a page without the headers of S3.
So is any response with a status from 520, which only gateways use. Status 403
keeps the type `ACCESS_DENIED`, so a gateway that forbids the directories above an input still fails no build.

**Cost.** A gateway's permanent refusal is reported after five attempts, or about 0.4 s.

**Test.** `S3ResponseTest.RetriesAReadThatAGatewayAnswersWithAnErrorPage` and `ReportsAPersistentStatus403AsDeniedAccess`.
