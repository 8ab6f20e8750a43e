"""Builds of small Parquet exports, for tests that compare the rows of versions."""

import pyarrow as pa
import pyarrow.parquet as pq


def build_export(cluster, index, ids, vectors, attributes=None, *, check=True, **options):
    """Returns the finished `flashvec build`. `attributes` maps each name to its column."""
    path = cluster.directory / f"{index}.parquet"
    pq.write_table(pa.table({"id": ids, "embedding": list(vectors), **(attributes or {})}), path)
    defaults = {"metric": "l2", "k_range": "10:100", "encoding": "raw"}
    defaults["attribute_columns"] = ",".join(attributes or {}) or None
    return cluster.run("build", index, input=path, check=check, **defaults | options)
