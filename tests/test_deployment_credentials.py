"""The credentials that the deployment guide creates, and its steps for a new authority."""

import re
import signal
import tomllib

import flashvec
from harness import REPOSITORY, create_certificate, generate_dataset, run_command, wait_until

MANUAL = (REPOSITORY / "docs/guides/deployment.md").read_text()


def list_token_roles(*paths):
    sections = [tomllib.loads(path.read_text())["security"] for path in paths]
    return {key.removesuffix("_token") for keys in sections for key in keys if "token" in key}


def test_each_host_and_caller_gets_only_the_tokens_of_its_role(tmp_path):
    section = re.search(r"^## 2\..*?^## 3\.", MANUAL, re.S | re.M)[0]
    values, *steps = re.findall(r"```sh\n(.*?)```", section, re.S)
    hosts = "CONTROL_HOSTS='control both'; NODE_HOSTS='node both'; WORKER_HOSTS=worker\n"
    run_command("bash", "-euc", "".join([values, hosts, *steps]), cwd=tmp_path)
    for host, expected_roles in {
        "worker": {"cluster"},
        "node": {"cluster", "query", "write"},
        "control": {"cluster", "query", "write", "admin"},
        "both": {"cluster", "query", "write", "admin"},
    }.items():
        assert list_token_roles(*(tmp_path / host).glob("*.toml")) == expected_roles
    assert list_token_roles(tmp_path / "client.toml") == {"query"}
    assert list_token_roles(tmp_path / "writer.toml") == {"query", "write"}


def test_every_restart_of_a_change_of_authority_keeps_searches_and_writes(start_cluster, tmp_path):
    old_certificate, old_key, new_certificate, new_key = (
        path.read_text() for name in ("old", "new") for path in create_certificate(tmp_path / name)
    )
    paths = {name: tmp_path / f"{name}.pem" for name in ("ca", "certificate", "key")}

    def write_files(*texts):
        for path, text in zip(paths.values(), texts, strict=True):
            path.write_text(text)

    write_files(old_certificate, old_certificate, old_key)
    settings = {f"security.tls_{name}_file": path for name, path in paths.items()}
    cluster = start_cluster(nodes=2, workers=1, settings=settings)
    dataset = generate_dataset(tmp_path, 2000)
    cluster.build("items", dataset.base_path, k_range="10:10")
    both_certificates = old_certificate + new_certificate
    write_files(both_certificates, old_certificate, old_key)
    client = cluster.connect()
    assert client.delete("items", [0]) == 1

    def try_search():
        try:
            return client.search("items", dataset.queries[0], 10, timeout=10)
        except (flashvec.UnavailableError, flashvec.DeadlineExceededError):
            return None

    for texts in (
        (both_certificates, old_certificate, old_key),
        (both_certificates, new_certificate, new_key),
        (new_certificate, new_certificate, new_key),
    ):
        write_files(*texts)
        for name in ("controller0", "node0", "node1", "etcd0"):
            cluster.kill(name, signal.SIGTERM)
            cluster.restart(name)
            revision = client.delete("items", [0], timeout=120)
            assert wait_until(try_search).revision == revision
