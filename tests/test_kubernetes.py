"""The containers of deploy/kubernetes as local processes, with the credentials of the manual."""

import contextlib
import http.client
import re
import socket
import ssl
import subprocess

import yaml

import flashvec
from harness import BINARY, REPOSITORY, generate_dataset, run_command, wait_until
from harness.command import ENVIRONMENT

DIRECTORY = REPOSITORY / "deploy/kubernetes"
KUSTOMIZATION = yaml.safe_load((DIRECTORY / "kustomization.yaml").read_text())
RESOURCES = [
    resource
    for name in KUSTOMIZATION["resources"]
    for resource in yaml.safe_load_all((DIRECTORY / name).read_text())
]
WORKLOADS = [resource for resource in RESOURCES if "template" in resource.get("spec", {})]
MANUAL = (REPOSITORY / "docs/guides/kubernetes.md").read_text()
# The keys of each source of a volume.
SOURCE_FILE_NAMES = {
    "flashvec-config": ["cluster.toml"],
    "flashvec-secrets": ["secrets.toml", "ca.pem"],
    "flashvec-callers": ["callers.toml"],
    "flashvec-admin": ["admin.toml"],
    "flashvec-tls": ["tls.crt", "tls.key"],
}


def test_each_selector_matches_one_workload():
    for resource in RESOURCES:
        if selector := resource.get("spec", {}).get("selector"):
            labels = selector.get("matchLabels", selector)
            templates = [workload["spec"]["template"]["metadata"] for workload in WORKLOADS]
            assert sum(labels.items() <= entry["labels"].items() for entry in templates) == 1


def create_credentials(directory):
    """Runs the commands of the manual, and also makes the certificate valid for 127.0.0.1."""
    script = re.search(r"```sh\n(.*?)```", MANUAL, re.S)[1].replace("NAMES=", "NAMES=IP:127.0.0.1,")
    authority = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=ca -keyout ca.key -out ca.pem"
    authority += " -addext keyUsage=critical,keyCertSign"
    keys = "S3_ACCESS_KEY=unused S3_SECRET_KEY=unused"
    run_command("bash", "-euc", f"{authority}\n{keys}\n{script}", cwd=directory)


def reserve_ports(ports):
    with contextlib.ExitStack() as stack:
        servers = {
            port: stack.enter_context(socket.create_server(("127.0.0.1", 0))) for port in ports
        }
        return {port: server.getsockname()[1] for port, server in servers.items()}


class Pod:
    """The first pod of a workload. Its volumes are below `root`, and its ports on loopback."""

    def __init__(self, workload, root, file_directory, ports):
        self._root, self._ports = root, ports
        specification = workload["spec"]["template"]["spec"]
        (self.container,) = specification["containers"]
        for mount in self.container["volumeMounts"]:
            (root / mount["mountPath"].lstrip("/")).mkdir(parents=True)
        for source in specification["volumes"][0]["projected"]["sources"]:
            (reference,) = source.values()
            for name in SOURCE_FILE_NAMES[reference["name"]]:
                text = (file_directory / name).read_text()
                text = self._localize(text) if name == "cluster.toml" else text
                (root / "etc/flashvec" / name).write_text(text)
        field_values = {"fieldRef": f"{workload['metadata']['name']}-0", "resourceFieldRef": "1"}
        variables = {
            entry["name"]: self._localize(
                entry.get("value") or field_values[next(iter(entry["valueFrom"]))]
            )
            for entry in self.container["env"]
        }
        self.environment = ENVIRONMENT | variables
        self.command = [BINARY] + [
            self._localize(re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument))
            for argument in self.container["args"]
        ]

    def _localize(self, text):
        text = re.sub(r"[\w.-]+\.flashvec\.svc|0\.0\.0\.0", "127.0.0.1", text)
        text = re.sub(r':(70\d\d)"', lambda match: f':{self._ports[int(match[1])]}"', text)
        return re.sub(r"/etc/flashvec/|/drive\d/", lambda match: f"{self._root}{match[0]}", text)

    def passes_probes(self):
        tls_context = ssl.create_default_context(cafile=self._root / "etc/flashvec/ca.pem")
        ports = {entry["name"]: entry["containerPort"] for entry in self.container.get("ports", [])}
        for probe in (value["httpGet"] for key, value in self.container.items() if "Probe" in key):
            assert probe["scheme"] == "HTTPS"
            port = self._ports[ports[probe["port"]]]
            connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls_context)
            with contextlib.closing(connection):
                try:
                    connection.request("GET", probe["path"])
                    if connection.getresponse().status != http.client.OK:
                        return False
                except OSError:
                    return False
        return True


def test_containers_form_a_cluster_and_pass_their_probes(start_cluster, tmp_path):
    create_credentials(tmp_path)
    tls_files = {"ca": "ca.pem", "certificate": "tls.crt", "key": "tls.key"}
    settings = {f"security.tls_{key}_file": tmp_path / name for key, name in tls_files.items()}
    (etcd_address,) = start_cluster(nodes=1, workers=0, settings=settings).read_config()["etcd"][
        "endpoints"
    ]
    (tmp_path / "store").mkdir()
    config = (DIRECTORY / "cluster.toml").read_text()
    for pattern, line in {
        "endpoints": f'endpoints = ["{etcd_address}"]\nkey_prefix = "/pods/"',
        "uri": f'uri = "{tmp_path}/store"',
        "s3_endpoint": "",
        "drive_size_mb": "drive_size_mb = 64",
    }.items():
        config = re.sub(f"^{pattern} = .*", line, config, flags=re.M)
    (tmp_path / "cluster.toml").write_text(config)
    ports = reserve_ports([7001, 7002, 7003, 7010, 7011])
    controller, node, worker = (
        Pod(workload, tmp_path / workload["metadata"]["name"], tmp_path, ports)
        for workload in WORKLOADS
    )
    worker_files = (tmp_path / "flashvec-worker").rglob("*.toml")
    worker_config = "".join(path.read_text() for path in worker_files)
    assert re.findall(r"^(\w+)_token =", worker_config, re.M) == ["cluster"]
    dataset = generate_dataset(tmp_path, 2000)

    with contextlib.ExitStack() as stack:
        processes = []
        for pod in (node, worker, controller):
            processes.append(
                stack.enter_context(subprocess.Popen(pod.command, env=pod.environment))
            )
            stack.callback(processes[-1].kill)
        wait_until(lambda: controller.passes_probes() and node.passes_probes())
        build = ["build", "items", "--input", dataset.base_path, "--metric", "l2"]
        run_command(BINARY, *build, "--k-range", "1:10", env=controller.environment)
        assert node.passes_probes()
        token = re.search(r'query_token = "(\w+)"', (tmp_path / "callers.toml").read_text())[1]
        address = f"127.0.0.1:{ports[7001]}"
        with flashvec.Client(address, token=token, tls_ca_file=tmp_path / "ca.pem") as client:
            assert len(client.search("items", dataset.queries[0], 10, timeout=60).ids) == 10
        for process in processes:
            process.terminate()
            assert process.wait() == 0
