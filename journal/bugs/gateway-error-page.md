# A gateway's brief error page failed a build

**Found by** an independent tester of the connectors (a model).

**Symptom.** A 404, or an HTML page with status 200, for under a second failed a build.

**Cause.** Only for listings was such a response retried. Otherwise it stood for the object or for its absence, and two
attempts in a row confirmed that.

**Fix.** An HTML response, or a 404 in plain text, without an ETag or any header of S3 is a network error, which is
retried. A 404 without a content type is what S3 servers send for `HEAD`, and is still believed.

Another tester (a model) showed that a page longer than the requested range, also with status 502, was not retried. It now is.

**Test.** `S3ResponseTest.RetriesAReadThatAGatewayAnswersWithAnErrorPage`.
