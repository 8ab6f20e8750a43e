"""The runbook's command for an empty etcd undoes the last step of the installation."""

import re

from harness import REPOSITORY, run_command


def test_restoration_returns_etcd_yml_to_its_bootstrap_state(tmp_path):
    members = "host1=https://host1:2380,host2=https://host2:2380"
    bootstrap_config = f"name: host1\ninitial-cluster: {members}\n"
    config_path = tmp_path / "etcd.yml"
    config_path.write_text(bootstrap_config)
    for page in ("deployment.md", "operations.md"):
        text = (REPOSITORY / "docs/guides" / page).read_text()
        (command,) = re.findall(r"(sed -i .*initial-cluster.*) /etc/flashvec/etcd.yml", text)
        run_command("sh", "-c", f"ETCD_MEMBERS={members}; {command} etcd.yml", cwd=tmp_path)
        assert (config_path.read_text() == bootstrap_config) == (page == "operations.md")
