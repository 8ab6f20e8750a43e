# Writes in the clients and the CLI

## The client

A write of 10,000 rows has 5 MB at 128 dimensions, and a query on the same connection would wait behind it. Writes therefore
have their own thread and connections, which open at the first write. They use the dispatcher of queries without hedging,
inside a loop that repeats until the deadline. The request id makes every repetition safe.

A refusal is definite only if no earlier attempt of the call lacks a reply. An attempt on a connection that is still being
opened could not be classified, so a request without effects waits for the first connection.

The client sends the highest revision that it has seen with every query. If revisions restarted with a recreated
index, that client would be refused for good. Resetting its revision after `NOT_FOUND` fails for a client that is idle
meanwhile, so the revisions of a name continue instead.

Python sends attributes as columns, and passes the vectors by pointer. Encoding 10,000 rows takes 0.02 ms without attributes.
With an integer, a string and a boolean, it takes 1.4 ms from arrays, 1.7 to 2.0 ms from pyarrow, pandas or Polars, 2.9 ms from lists,
and 4.8 ms from lists with nulls. `np.asarray` alone was wrong twice: it rounds large integers beside a null, and on a chunked
dictionary array it replaces each null by the dictionary's last value.

## Latency by interface

Medians in ms of upserts with 128 dimensions and two attributes. Two nodes, the controller, the store and the client shared
three cores of a machine with a load average near 100, so differences below a factor of two are noise. The C++ rows were
measured later than the others. The gRPC row sends bytes that are already encoded, without attributes.

| Interface | Directory: 1 row | 10,000 rows | MinIO: 1 row | 10,000 rows |
| --- | --- | --- | --- | --- |
| gRPC | 5 | 56 | 36 | 85 |
| C++ | 27 | 159 | 11 | 103 |
| Python | 6 | 70 | 30 | 122 |
| Python, asyncio | 8 | 77 | 38 | 77 |
| CLI, of which about 100 ms load the program | 131 | 540 | 222 | 313 |

## Large files

The CLI was furthest behind, because it validates a file before it writes, and then sent one call at a time. Seconds for
200,000 rows of Parquet, in three runs that alternate with that first design:

| Option | Store | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Keep the validated rows in memory | Directory | 1.56, 1.49, 1.46 | 1.63, 1.53, 1.63 | No |
| Three calls in flight | Directory | 1.40, 1.42, 1.23 | 1.23, 0.96, 0.86 | Yes |
| | MinIO | 1.93, 1.79, 2.29 | 1.46, 1.96, 1.58 | |

Decoding twice was the wrong guess. The first option saved a quarter of the CPU time, but the second decoding already
overlapped the wait for the previous call. With several calls in flight, the written rows need not be a prefix after an error, so
the message lists the later ones. An interrupt waits for the pending calls, and still leaves a prefix.

## Recall under writes

`bench` scores each answer at its own revision. Searching the answer's version after the run would be simplest, but a
compaction may have deleted it. `bench` instead finds 4 × k base neighbors before the run, follows the log during it, and
searches the written rows afterward. The merged result is exact if its k-th row is nearer than the last base neighbor. Other
answers are omitted with a warning.

Keeping the first answer of each query, as without writes, would mostly score the start of the run, when little has been
written. Each query keeps the answer nearest to its own time, and those times are evenly spaced.
