"""An index that receives writes, beside an exact model of its rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.datasets import search_exactly
from harness.filters import find_eligible_rows
from harness.recall import assert_promise_holds

MAX_CALL_ROW_COUNT = 10_000


class WrittenIndex:
    """Builds `name` from `vectors` with the ids 0, 1, ... Attributes are dicts of lists."""

    def __init__(self, cluster, name, vectors, attributes, metric, **build_options):
        path = cluster.directory / f"{name}.parquet"
        ids = list(range(len(vectors)))
        pq.write_table(pa.table({"id": ids, "embedding": list(vectors), **attributes}), path)
        build_options["attribute_columns"] = ",".join(attributes) or None
        cluster.build(name, path, metric, **build_options)
        self.name, self.metric, self.input_path = name, metric, path
        self.client = cluster.connect()
        self.revision = 0
        self.rows = {}
        self.denied_ids = set()
        self._store_rows(ids, vectors, attributes, is_written=False)

    def _store_rows(self, ids, vectors, attributes, is_written):
        for i, row_id in enumerate(ids):
            values = {name: column[i] for name, column in attributes.items()}
            self.rows[row_id] = values | {"vector": vectors[i], "is_written": is_written}

    def upsert(self, ids, vectors, attributes=None):
        self._store_rows(ids, vectors, attributes or {}, is_written=True)
        for start in range(0, len(ids), MAX_CALL_ROW_COUNT):
            part = slice(start, start + MAX_CALL_ROW_COUNT)
            columns = attributes and {name: column[part] for name, column in attributes.items()}
            self.revision = self.client.upsert(self.name, list(ids[part]), vectors[part], columns)

    def update(self, ids, attributes):
        for i, row_id in enumerate(ids):
            values = {name: column[i] for name, column in attributes.items()}
            self.rows.get(row_id, {}).update(values, is_written=True)
        self.revision = self.client.update(self.name, list(ids), attributes)

    def delete(self, ids):
        for row_id in ids:
            self.rows.pop(row_id, None)
        for start in range(0, len(ids), MAX_CALL_ROW_COUNT):
            self.revision = self.client.delete(self.name, list(ids[start:][:MAX_CALL_ROW_COUNT]))

    def search(self, queries, k, client=None, **options):
        options |= {"min_revision": self.revision, "timeout": 60}
        return (client or self.client).search_batch(self.name, queries, k, **options)

    def check_answers(self, queries, k, **options):
        """Asserts complete answers and the recall of all rows and of written ones; returns them."""
        live_ids = sorted(self.rows.keys() - self.denied_ids - set(options.get("exclude_ids", [])))
        matches = find_eligible_rows([self.rows[i] for i in live_ids], options.get("filter") or {})
        ids = np.array([live_ids[i] for i in matches], np.uint64)
        results = self.search(queries, k, **options)
        for result in results:
            assert result.revision == self.revision
            assert len(np.intersect1d(result.ids, ids)) == len(result.ids) == min(k, len(ids))
            assert np.all(np.diff(result.distances) >= 0)
            for name in options.get("return_attributes", []):
                expected_values = [self.rows[i].get(name) for i in result.ids.tolist()]
                assert result.attributes[name].tolist() == expected_values
        if len(ids) == 0:
            return results

        rows = [self.rows[i] for i in ids.tolist()]
        nearest, _ = search_exactly([row["vector"] for row in rows], queries, k, self.metric)
        pairs = zip(nearest, results, strict=True)
        hits = np.array([np.isin(ids[indices], result.ids) for indices, result in pairs])
        assert_promise_holds(hits.mean(1), k)
        written_hits = hits[np.array([row["is_written"] for row in rows])[nearest]]
        if len(written_hits) > 0:
            assert_promise_holds(written_hits, k=1)
        return results
