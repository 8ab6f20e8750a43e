# An HTTP search was answered long after its timeout

**Found by** an independent test. Beside eight HTTP clients that upserted 10,000 rows each, 10% of the searches with a timeout of 50 ms
took up to 1.2 s, and had status 200.

**Cause.** Large requests and responses were converted by one pool in the order of arrival. The timeout started after that wait, and
nothing checked it after the formatting.

**Fix.** Writes, other requests, interactive responses and batch responses each have a pool. The timeout counts from the end of the body,
and a timer answers 504 while the response is formatted. The serving thread also copied a write of 64 MiB twice, which took 50 ms.

**Cost.** Up to 16 threads instead of 4, which start on demand.

**Test.** `HttpCallTest`.
