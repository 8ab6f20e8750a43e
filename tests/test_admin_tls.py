"""Python's AdminClient over TLS."""

import signal

import numpy as np
import pytest

import flashvec
from harness import create_certificate
from harness.exports import build_export

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "admin", "cluster")}


def create_security_settings(directory, **certificate_options):
    certificate_path, key_path = create_certificate(directory, **certificate_options)
    return {f"security.{role}_token": token for role, token in TOKENS.items()} | {
        "security.tls_ca_file": certificate_path,
        "security.tls_certificate_file": certificate_path,
        "security.tls_key_file": key_path,
    }


@pytest.mark.parametrize("key_type", ["rsa:2048", "ed25519", "ec -pkeyopt ec_paramgen_curve:P-521"])
def test_admin_client_connects_with_every_key_type(start_cluster, tmp_path, key_type):
    cluster = start_cluster(nodes=1, settings=create_security_settings(tmp_path, key_type=key_type))
    cluster.run("status")
    with flashvec.AdminClient.from_config(cluster.config_path) as admin:
        assert not admin.list_builds()


def test_admin_client_verifies_the_server_and_reconnects(start_cluster, tmp_path):
    settings = create_security_settings(tmp_path)
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    build_export(cluster, "items", range(200), np.random.default_rng(1).normal(size=(200, 4)))
    (address,) = cluster.read_config()["cluster"]["controllers"]
    ca_path = settings["security.tls_ca_file"]
    other_ca_path, _ = create_certificate(tmp_path / "other")

    def check_failure(address, ca_path, message):
        options = {"token": TOKENS["admin"], "tls_ca_file": ca_path, "failover_timeout": 0}
        with (
            flashvec.AdminClient(address, **options) as admin,
            pytest.raises(flashvec.UnavailableError, match=message),
        ):
            admin.list_builds()

    check_failure(address, other_ca_path, "certificate verify failed")
    check_failure(address.replace("127.0.0.1", "localhost"), ca_path, "Hostname mismatch")
    # A failed connection leaves the next controller's refusal definite.
    addresses = [address.replace("127.0.0.1", "localhost"), address]
    with (
        flashvec.AdminClient(addresses, token=TOKENS["admin"], tls_ca_file=ca_path) as admin,
        pytest.raises(flashvec.NotFoundError),
    ):
        admin.allow_ids("absent", [1])
    admin = cluster.connect_admin()
    # The request exceeds the buffers of the sockets.
    admin.deny_ids("items", np.arange(1000, 1_000_000))
    cluster.kill("controller0", signal.SIGTERM)
    check_failure(address, ca_path, address)
    cluster.restart("controller0")
    assert len(admin.list_builds()) == 1
