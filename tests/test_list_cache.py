"""The list cache never gives one version the lists of another."""

import numpy as np

from harness import generate_dataset, wait_until

ROW_COUNT = 12_000
UPSERT_COUNT = 1200
K = 300


def test_hot_lists_of_a_compacted_standby_do_not_change_the_served_answers(start_cluster, tmp_path):
    settings = {"controller.compaction_min_changed_rows": UPSERT_COUNT}
    cluster = start_cluster(nodes=1, settings=settings)
    dataset = generate_dataset(tmp_path, ROW_COUNT, dimension=32)
    # The builds have equal lists, and their compactions choose different entries.
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "encoding": "raw"}
    for recall_target in (0.9, 0.95):
        cluster.build(
            "items",
            dataset.base_path,
            queries=dataset.learn_path,
            recall_target=recall_target,
            **options,
        )
    client = cluster.connect()
    noise = np.random.default_rng(1).normal(0, 0.3 * dataset.base.std(), (UPSERT_COUNT, 32))
    client.upsert(
        "items", range(ROW_COUNT, ROW_COUNT + UPSERT_COUNT), dataset.base[:UPSERT_COUNT] + noise
    )

    def find_compacted_standby():
        versions = cluster.get_versions_by_state("items")
        numbers = [
            int(versions.get(state, {}).get("version", 0)) for state in ("serving", "standby")
        ]
        return min(numbers) > 2 and numbers[1]

    standby_version = wait_until(find_compacted_standby, 600)
    queries = dataset.queries[:20]

    def search_served_version():
        return [client.search("items", query, K, timeout=60).ids.tolist() for query in queries]

    expected_ids = search_served_version()
    for query in queries:
        hot_queries = np.tile(query, (300, 1))
        client.search_batch("items", hot_queries, K, version=standby_version, timeout=60)
    assert search_served_version() == expected_ids
