"""The addresses and the request streams that a controller's gRPC listener accepts."""

import contextlib
import socket

import grpc
import pytest

import flashvec
from harness.command import make_command, run_command


@pytest.fixture(scope="module")
def port(start_module_cluster):
    """Of a controller that listens on 0.0.0.0."""
    settings = {"security.allow_insecure": True}
    cluster = start_module_cluster(nodes=1, workers=0, settings=settings)
    address = cluster.read_config("controller0")["controller"]["address"]
    port = address.rpartition(":")[2]
    path = cluster.directory / "controller0/config.toml"
    path.write_text(path.read_text().replace(address, f"0.0.0.0:{port}"))
    cluster.kill("controller0")
    cluster.restart("controller0")
    return port


def test_wildcard_address_includes_each_address_family_of_the_host(port):
    hosts = ["127.0.0.1"]
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        hosts.append("[::1]")
    for host in hosts:
        with flashvec.AdminClient(f"{host}:{port}") as admin:
            assert admin.get_status().nodes


def test_second_request_of_a_health_watch_ends_the_call(port):
    with grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) as channel:
        watch = channel.stream_stream("/grpc.health.v1.Health/Watch")
        with pytest.raises(grpc.RpcError, match="more than one request message"):
            list(watch(iter([b""] * 2), timeout=30))


def test_grpcurl_describes_every_service(port):
    output = run_command("grpcurl", "-plaintext", f"127.0.0.1:{port}", "describe").stdout
    services = run_command("grpcurl", "-plaintext", f"127.0.0.1:{port}", "list").stdout.split()
    assert "flashvec.v1.AdminService" in services
    for service in services:
        assert f"{service} is a service" in output
    check_arguments = ("-plaintext", f"127.0.0.1:{port}", "grpc.health.v1.Health/Check")
    assert '"SERVING"' in run_command("grpcurl", *check_arguments).stdout


def test_health_check_accepts_the_name_of_a_service(port):
    request = '{"service": "flashvec.v1.AdminService"}'
    arguments = ("-plaintext", "-d", request, f"127.0.0.1:{port}", "grpc.health.v1.Health/Check")
    assert '"SERVING"' in run_command("grpcurl", *arguments).stdout


def run_with_controller_host(directory, host, setup, check_command=""):
    """In new namespaces, runs `setup`, starts a cluster and runs `check_command`."""
    unshare = ("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec")
    setup = f"ip link set lo up; ip address show lo | grep -q ::1; {setup}"
    if run_command(*unshare, setup, check=False, cwd=directory).returncode != 0:
        pytest.skip("needs root, namespaces and IPv6")
    command = make_command("cluster", "up", directory=directory, nodes=1, workers=0, timeout_s=60)
    script = f"""{setup}
        "$@" --set security.allow_insecure=true
        sed -i "s/address = '127.0.0.1/address = '{host}/" controller0/config.toml
        grep -q {host} controller0/config.toml
        "$1" cluster down --directory .
        "$@"
        {check_command}
    """
    run_command(*unshare, script, "-", *command, cwd=directory)


def test_wildcard_address_includes_ipv4_where_ipv6_sockets_exclude_it(tmp_path):
    run_with_controller_host(tmp_path, "0.0.0.0", "echo 1 > /proc/sys/net/ipv6/bindv6only")


def test_host_name_includes_each_of_its_local_addresses(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n::1 localhost\n")
    check_command = """
        port=$(sed -n "s/^address = 'localhost:\\(.*\\)'/\\1/p" controller0/config.toml)
        grpcurl -plaintext "127.0.0.1:$port" list
        grpcurl -plaintext "[::1]:$port" list
        port=$(sed -n "s/^http_address = 'localhost:\\(.*\\)'/\\1/p" controller0/config.toml)
        for host in 127.0.0.1 ::1; do
            python -c "if True:
                import http.client
                connection = http.client.HTTPConnection('$host', $port)
                connection.request('GET', '/')
                assert connection.getresponse().status == 200"
        done
    """
    run_with_controller_host(tmp_path, "localhost", "mount --bind hosts /etc/hosts", check_command)
