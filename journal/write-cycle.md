# A day's cycle in one run

**Question.** Do queries keep their service level while 10 million rows are replaced as fast as writes are accepted, beside a build
from an export, a drain, a killed node and an outage of the workers? It needs 32 cores that nothing else uses for about an hour, so it runs on a
separate machine.
