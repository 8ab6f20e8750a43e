"""Open bugs of TLS; see the README."""

import pytest

import flashvec
from harness import create_certificate

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "admin", "cluster")}
UNSUPPORTED_KEY = pytest.mark.xfail(
    reason="only some builds of grpcio accept the key type",
    raises=flashvec.FlashvecError,
    strict=False,
)


def create_security_settings(directory, **certificate_options):
    certificate_path, key_path = create_certificate(directory, **certificate_options)
    return {f"security.{role}_token": token for role, token in TOKENS.items()} | {
        "security.tls_ca_file": certificate_path,
        "security.tls_certificate_file": certificate_path,
        "security.tls_key_file": key_path,
    }


@pytest.mark.parametrize(
    "key_type",
    [
        "rsa:2048",
        pytest.param("ed25519", marks=UNSUPPORTED_KEY),
        pytest.param("ec -pkeyopt ec_paramgen_curve:P-521", marks=UNSUPPORTED_KEY),
    ],
)
def test_admin_client_connects_with_every_key_type(start_cluster, tmp_path, key_type):
    cluster = start_cluster(nodes=1, settings=create_security_settings(tmp_path, key_type=key_type))
    cluster.run("status")
    with flashvec.AdminClient.from_config(cluster.config_path) as admin:
        assert not admin.list_builds()
