"""The audit of the answers that clients got."""

import re
import urllib.request

import numpy as np
import pytest

from harness import generate_dataset, search_exactly, wait_until, write_matrix
from harness.cluster import format_settings
from harness.request_oracle import Oracle
from harness.written_index import WrittenIndex

K = 100


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.min_audit_interval_s": 0.5})


def read_audit_metric(cluster, name, index):
    """Returns None if the node does not export the series."""
    address = cluster.read_config("node0")["node"]["http_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=60) as response:
        match = re.search(rf'flashvec_{name}{{index="{index}".* (\S+)', response.read().decode())
    return match and float(match[1])


def build_small_index(cluster, directory, index):
    dataset = generate_dataset(directory, 500, dimension=8, query_count=400)
    cluster.build(index, dataset.base_path, k_range="10:10", encoding="raw")
    return dataset.queries


def test_audit_equals_exact_search_with_exclusions_and_denials(cluster, tmp_path):
    # Too few queries for a recalibration, so the version stays.
    dataset = generate_dataset(tmp_path, 10_000, query_count=200)
    base, queries = np.array(dataset.base), dataset.queries
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, k_range=f"{K}:{K}")
    write_matrix(dataset.base_path, base[::-1])
    denied_ids = np.arange(0, len(base), 20)
    cluster.connect_admin().deny_ids("items", denied_ids)

    client, recalls = cluster.connect(), []
    for query, rows in zip(queries, search_exactly(base, queries, 4000, "ip")[0], strict=True):
        excluded_ids, remaining_ids = np.split(rows, [len(recalls) % 2 * 3000])
        ids = client.search("items", query, k=K, exclude_ids=excluded_ids, timeout=60).ids
        recalls.append(np.isin(ids, remaining_ids[~np.isin(remaining_ids, denied_ids)][:K]).mean())

    # A node skips the rare answer that coincides with a call from the controller.
    wait_until(lambda: (read_audit_metric(cluster, "audited_queries", "items") or 0) >= 197)
    audited_recall = read_audit_metric(cluster, "audited_recall", "items")
    assert audited_recall == pytest.approx(np.mean(recalls), abs=0.003)
    assert audited_recall < 0.99


def test_audit_scores_the_merged_answer_of_several_vectors_and_a_cap(cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 6000, query_count=300)
    attributes = {"price": [0] * 5000, "creator": [f"c{row % 150}" for row in range(5000)]}
    options = {"queries": dataset.learn_path, "k_range": "10:400", "recall_target": 0.8}
    index = WrittenIndex(cluster, "feed", dataset.base[:5000], attributes, "ip", **options)
    index.upsert(range(4900, 5200), dataset.base[-300:], {"creator": ["new", None] * 150})
    index.update(range(200), {"creator": ["updated"] * 200})
    oracle, recalls = Oracle(index), []
    cap = {"group_by": "creator", "max_per_group": 1, "exclude_ids": np.arange(0, 5000, 7)}
    kinds = [{}, cap, {"k_per_vector": 40}, cap | {"k_per_vector": 60}]
    for query, options in zip(dataset.queries.reshape(100, 3, -1), kinds * 25, strict=True):
        (result,) = index.search([query], 80, **options)
        recalls.append(np.isin(oracle.search(query, 80, **options)[0], result.ids).mean())

    wait_until(lambda: (read_audit_metric(cluster, "audited_queries", "feed") or 0) >= 97)
    audited_recall = read_audit_metric(cluster, "audited_recall", "feed")
    assert audited_recall == pytest.approx(np.mean(recalls), abs=0.003)


@pytest.mark.parametrize(("allowed_count", "audited_count"), [(250, 200), (1250, 100)])
def test_audit_keeps_the_answers_before_a_denial_and_before_a_small_allow(
    start_cluster, tmp_path, allowed_count, audited_count
):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.min_audit_interval_s": 0.5})
    dataset = generate_dataset(tmp_path, 500, dimension=8, query_count=200)
    cluster.build("items", dataset.base_path, k_range=f"{K}:{K}", encoding="raw")
    client, admin = cluster.connect(), cluster.connect_admin()
    # No audit takes the answers meanwhile.
    cluster.kill("worker0")
    wait_until(lambda: all(worker["state"] == "down" for worker in cluster.get_status()["workers"]))
    # Half of the rows, and ids that the index lacks.
    allowed_ids = np.r_[:250, 500 : 250 + allowed_count]
    admin.deny_ids("items", allowed_ids)
    for query in dataset.queries[:100]:
        client.search("items", query, k=K, timeout=60)
    for ids in np.split(allowed_ids, 5):
        admin.allow_ids("items", ids)
    for denied_id, queries in enumerate(np.split(dataset.queries[100:], 2)):
        for query in queries:
            client.search("items", query, k=K, timeout=60)
        admin.deny_ids("items", [denied_id])

    cluster.restart("worker0")
    wait_until(lambda: read_audit_metric(cluster, "audited_queries", "items"), timeout=60)
    assert (
        audited_count - 5 <= read_audit_metric(cluster, "audited_queries", "items") <= audited_count
    )
    assert read_audit_metric(cluster, "audited_recall", "items") > 0.9


def test_audit_scores_answers_with_a_small_k_whose_results_were_denied_later(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.min_audit_interval_s": 0.5})
    random = np.random.default_rng(1)
    base = np.float32(random.normal(size=(5000, 32)))
    base_path = write_matrix(tmp_path / "base.fbin", base)
    options = {"k_range": "20:20", "max_excluded_ids": 0, "recall_target": 0.6, "copies": 1}
    cluster.build("items", base_path, "l2", **options)
    client = cluster.connect()
    cluster.kill("worker0")
    wait_until(lambda: all(worker["state"] == "down" for worker in cluster.get_status()["workers"]))
    topic = random.normal(base[0], 0.2, (100, 32))
    queries = np.float32(np.concatenate([topic, -topic[:20]]))
    answers = [client.search("items", query, k=20, timeout=60).ids for query in queries]
    assert sum(0 in ids for ids in answers) > 90
    pairs = zip(answers, search_exactly(base, queries, 20, "l2")[0], strict=True)
    recall = np.mean([np.isin(ids, exact_ids).mean() for ids, exact_ids in pairs])
    assert recall < 0.95
    cluster.connect_admin().deny_ids("items", [0])

    cluster.restart("worker0")
    wait_until(lambda: read_audit_metric(cluster, "audited_queries", "items"), timeout=60)
    assert read_audit_metric(cluster, "audited_queries", "items") == len(queries)
    assert read_audit_metric(cluster, "audited_recall", "items") == pytest.approx(recall, abs=0.002)


def test_every_index_of_a_rotating_client_is_audited(cluster, tmp_path):
    indexes = ["a", "b", "c", "d"]
    for index in indexes:
        queries = build_small_index(cluster, tmp_path, index)
    client = cluster.connect()
    for query in queries:
        for index in indexes:
            client.search(index, query, k=10, timeout=60)
    wait_until(lambda: all(read_audit_metric(cluster, "audited_recall", i) for i in indexes))


def test_audit_without_workers_is_reported_and_resumes(cluster, tmp_path):
    queries = build_small_index(cluster, tmp_path, "unaudited")
    cluster.kill("worker0")
    cluster.kill("worker1")
    client = cluster.connect()

    def search_and_read_failure():
        client.search("unaudited", queries[0], k=10, timeout=60)
        return read_audit_metric(cluster, "audit_failed", "unaudited")

    wait_until(lambda: search_and_read_failure() == 1)
    assert "no worker is running" in cluster.read_log("controller0")
    assert read_audit_metric(cluster, "audited_recall", "unaudited") is None

    cluster.restart("worker0", "worker1")
    wait_until(lambda: search_and_read_failure() == 0)
    audit_directory = cluster.directory / cluster.read_config()["store"]["uri"] / "audits"
    wait_until(lambda: not any(files for _, _, files in audit_directory.walk()))


def test_audit_fails_while_all_workers_refuse_tasks(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.min_audit_interval_s": 0.5})
    queries = build_small_index(cluster, tmp_path, "items")
    cluster.kill("worker0")
    (tmp_path / "mount_point").mkdir()
    cluster.spawn("worker", *format_settings({"store.uri": tmp_path / "mount_point"}))
    wait_until(lambda: "quarantined" in cluster.run("--json", "status").stdout)
    client = cluster.connect()

    def search_and_read_failure():
        client.search("items", queries[0], k=10, timeout=60)
        return read_audit_metric(cluster, "audit_failed", "items")

    wait_until(lambda: search_and_read_failure() == 1)
