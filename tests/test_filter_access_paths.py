"""Selective filters on several shards: their answers and their reads, also after updates."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.filters import find_eligible_rows
from harness.written_index import WrittenIndex

ROW_COUNT = 40_000
K = 100
NODE_NAMES = ["node0", "node1", "node2"]
NAMES = ["price", "shop", "tags", "region"]
REGION_COUNT = 30


def generate_attributes(generator, regions):
    """A tenth of each attribute is null, and a third of the lists are empty."""
    count = len(regions)
    columns = {
        "price": generator.integers(1000, size=count).tolist(),
        "shop": [f"s{each}" for each in generator.integers(300, size=count)],
        "tags": [generator.integers(500, size=i % 3).tolist() for i in range(count)],
        "region": regions.tolist(),
    }
    for column in columns.values():
        for row in np.flatnonzero(generator.random(count) < 0.1):
            column[row] = None
    return columns


def generate_selective_filter(generator, depth=0):
    if depth < 2 and generator.random() < 0.5:
        operands = [generate_selective_filter(generator, depth + 1) for _ in range(2)]
        other = [{"price": {"$gte": 300}}, {"tags": {"$ne": 7}}, {"shop": {"$exists": False}}]
        return {"$or": operands} | (other[generator.integers(3)] if depth == 0 else {})
    number = int(generator.integers(300))
    return [
        {"price": {"$gte": number, "$lt": number + 20}},
        {"shop": {"$in": [f"s{number}", "new"]}},
        {"tags": {"$in": [number, number + 1, 900]}},
        {"region": number % REGION_COUNT},
        {"$not": {"price": {"$exists": True, "$gte": 10}}, "shop": f"s{number}"},
    ][generator.integers(5)]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    return generate_dataset(directory, ROW_COUNT + 1000, dimension=64, query_count=30)


@pytest.fixture(scope="module")
def regions(dataset):
    centers = dataset.base[:REGION_COUNT]
    return (dataset.base @ (centers / np.linalg.norm(centers, axis=1)[:, None]).T).argmax(axis=1)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"node.queries_per_recall_audit": 0, "controller.compaction_min_changed_rows": 10**9}
    return start_module_cluster(nodes=3, settings=settings)


@pytest.fixture(scope="module")
def index(cluster, dataset, regions):
    attributes = generate_attributes(np.random.default_rng(0), regions[:ROW_COUNT])
    return WrittenIndex(
        cluster, "items", dataset.base[:ROW_COUNT], attributes, "ip", queries=dataset.learn_path,
        k_range=f"{K}:{K}", max_excluded_ids=20, partition_vectors=5000, shards=3, shard_overlap=1,
    )  # fmt: skip


def count_scanned_lists(index, queries, conditions):
    """Checks the answers, and returns the lists of all `queries`."""
    # The nodes' counters would include the scans of hedged attempts.
    results = index.check_answers(queries, K, filter=conditions)
    return sum(result.cost.lists_scanned for result in results)


def check_selective_filters(index, queries, seed):
    generator = np.random.default_rng(seed)
    for _ in range(25):
        conditions = generate_selective_filter(generator)
        index.check_answers(queries, K, filter=conditions, return_attributes=NAMES)


def test_random_selective_filters_keep_the_promise(index, dataset):
    check_selective_filters(index, dataset.queries, seed=1)


def test_disjunction_reads_only_the_lists_of_its_operands(index, dataset):
    operands = [{"shop": "s1"}, {"tags": 3}, {"tags": 400}, {"price": 500}]
    counts = [count_scanned_lists(index, dataset.queries, each) for each in operands]
    assert 0 < count_scanned_lists(index, dataset.queries, {"$or": operands}) <= sum(counts)


def test_attributes_share_value_lists_if_flash_has_no_room(cluster, dataset, regions):
    generator, names = np.random.default_rng(5), [f"a{i}" for i in range(11)]
    attributes = {name: generator.integers(2000, size=ROW_COUNT).tolist() for name in names}
    attributes |= generate_attributes(generator, regions[:ROW_COUNT])
    attributes["a9"] = [None if i % 9 == 0 else i % 1000 * (i % 5 < 3) for i in range(ROW_COUNT)]
    index = WrittenIndex(
        cluster, "wide", dataset.base[:ROW_COUNT], attributes, "ip", queries=dataset.learn_path,
        k_range=f"{K}:{K}", max_excluded_ids=20, partition_vectors=20_000, shards=2,
        shard_overlap=1,
    )  # fmt: skip
    # The other lists have several entries for each row, and a scan would read them all.
    for name in names:
        count = count_scanned_lists(index, dataset.queries, {name: 7})
        assert count / len(dataset.queries) < ROW_COUNT / 400
    for conditions in ({"a9": 0}, {"a9": {"$lt": 9}}, {"a9": {"$gt": 900}}, {"a10": {"$lt": 99}}):
        index.check_answers(dataset.queries, K, filter=conditions)
        index.check_answers(dataset.queries, K, filter={"$or": [conditions, {"a8": 5}]})
    check_selective_filters(index, dataset.queries, seed=6)

    index.update(range(500), generate_attributes(generator, regions[:500]))
    index.delete(range(0, ROW_COUNT, 40))
    cluster.run("rebuild", "wide")
    index.revision = index.client.get_revision("wide")
    check_selective_filters(index, dataset.queries, seed=7)


def test_filter_on_an_updated_attribute_needs_no_store(cluster, regions, tmp_path):
    dataset = generate_dataset(tmp_path, ROW_COUNT, dimension=32, query_count=30)
    attributes = generate_attributes(np.random.default_rng(0), regions[:ROW_COUNT])
    index = WrittenIndex(
        cluster, "stored", dataset.base, attributes, "ip", queries=dataset.learn_path,
        k_range=f"{K}:{K}", max_excluded_ids=20, partition_vectors=5000, shards=3, shard_overlap=1,
    )  # fmt: skip
    cluster.run("set-quota", "stored", size_mb=60)
    assert any(
        "the id index stays" in text for text in cluster.run_json("rebuild", "stored")["warnings"]
    )
    index.update([7], {"price": [5000]})
    build_directory = cluster.directory / "store/builds/stored"
    hidden_directory = build_directory.rename(tmp_path / "hidden")
    try:
        for conditions in ({"price": 5000}, {"price": {"$gte": 995}}):
            index.check_answers(dataset.queries, K, filter=conditions)
    finally:
        hidden_directory.rename(build_directory)


def test_updates_add_no_lists_to_a_selective_filter(index, dataset):
    filters = [{"price": {"$lt": 10}}, {"tags": 3}, {"$or": [{"shop": "s1"}, {"tags": 3}]}]
    counts = [count_scanned_lists(index, dataset.queries, each) for each in filters]
    generator = np.random.default_rng(2)
    for _ in range(3):
        # Some of these ids are absent, and many are updated again.
        ids = generator.choice(np.arange(ROW_COUNT - 4000, ROW_COUNT + 500), 3000, replace=False)
        index.update(ids.tolist(), generate_attributes(generator, ids % REGION_COUNT))
    for conditions, count in zip(filters, counts, strict=True):
        assert count_scanned_lists(index, dataset.queries, conditions) <= 1.2 * count
    index.update(range(300), {"shop": ["new"] * 300, "tags": [[900, 900, 901]] * 300})
    assert count_scanned_lists(index, dataset.queries, {"shop": "new"}) == 0


def test_updated_rows_are_removed_like_any_others(cluster, index, dataset):
    conditions = {"price": 5000}
    index.update(range(1000, 1080), {"price": [5000] * 80})
    index.check_answers(dataset.queries, K, filter=conditions)
    index.update(range(1000, 1010), {"price": [5001] * 10})
    index.delete(range(1010, 1020))
    index.upsert(range(1020, 1030), dataset.base[-10:], {"price": [5000, 1] * 5})
    index.check_answers(dataset.queries, K, filter=conditions, exclude_ids=range(1025, 1040))

    # No node has looked up these rows when they are denied.
    denied_ids = {1050, 1080, 1081}
    index.update([1080, 1081], {"price": [5000] * 2})
    cluster.connect_admin().deny_ids("items", list(denied_ids))
    index.denied_ids = denied_ids
    index.check_answers(dataset.queries, K, filter=conditions)
    cluster.connect_admin().allow_ids("items", list(denied_ids))
    index.denied_ids = set()
    index.check_answers(dataset.queries, K, filter=conditions)


def test_updates_that_remove_or_add_the_neighborhood(index, dataset, regions):
    region = int(np.bincount(regions[ROW_COUNT:]).argmax())
    queries = dataset.base[ROW_COUNT:][regions[ROW_COUNT:] == region][:30]
    nearest_ids = np.flatnonzero(regions[:ROW_COUNT] == region).tolist()
    other_region = (region + 1) % REGION_COUNT
    moved_ids, kept_ids = nearest_ids[:-50], nearest_ids[-50:]
    index.update(moved_ids, {"region": [other_region] * len(moved_ids)})
    index.update(kept_ids[::2], {"region": [None] * 25})
    for conditions in ({"region": region}, {"region": other_region}):
        index.check_answers(queries, K, filter=conditions)
        index.check_answers(queries, K, filter={"$or": [conditions, {"shop": "s2"}]})


def test_random_selective_filters_see_all_writes(index, dataset, regions):
    generator = np.random.default_rng(3)
    ids = range(ROW_COUNT - 500, ROW_COUNT + 500)
    index.upsert(ids, dataset.base[ROW_COUNT:], generate_attributes(generator, regions[ROW_COUNT:]))
    for name, values in generate_attributes(generator, regions[:5000]).items():
        index.update(generator.choice(ids.stop, 5000, replace=False).tolist(), {name: values})
    index.delete(range(0, ids.stop, 50))
    check_selective_filters(index, dataset.queries, seed=4)


def test_every_node_finds_the_same_updated_rows_for_several_vectors(cluster, index, dataset):
    conditions = {"$or": [{"price": {"$lt": 10}}, {"shop": "new"}]}
    index.update(range(2000, 2400), {"price": [i % 20 for i in range(400)]})
    live_ids = np.array(list(index.rows))
    expected_ids = live_ids[find_eligible_rows(list(index.rows.values()), conditions)]
    vectors = np.array([index.rows[i]["vector"] for i in expected_ids.tolist()])
    nearest_ids = expected_ids[(-vectors @ dataset.queries[:4].T).min(axis=1).argsort()[:K]]
    answers = [
        index.search([dataset.queries[:4]], K, cluster.connect(name), filter=conditions)[0].ids
        for name in NODE_NAMES
    ]
    assert all(np.array_equal(ids, answers[0]) for ids in answers)
    assert np.isin(answers[0], expected_ids).all()
    assert np.isin(nearest_ids, answers[0]).mean() >= 0.9
