"""Packet filtering between the processes of a cluster, in a private network namespace.

Each process runs with its own group id. That identifies the sender of a packet, and the connection
mark, which is set from the first packet, identifies the process that opened the connection.
"""

import contextlib
import itertools
import subprocess

# The group id of the clients, which run as root.
CLIENT_GROUP_ID = 0


def add_table(name, hook, rules):
    chain = "\n".join([f"type filter hook {hook} priority 0", *rules])
    script = f"table ip {name} {{\nchain rules {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


class Network:
    """`group_ids` and `ports` map process names to the group id and to the listening ports."""

    def __init__(self, group_ids, ports):
        self._group_ids = {**group_ids, "client": CLIENT_GROUP_ID}
        self._ports = {**ports, "client": []}
        self._table_numbers = itertools.count()
        marks = ", ".join(f"{group_id}: {group_id}" for group_id in self._group_ids.values())
        rule = f"ct state new ct direction original ct mark set meta skgid map {{ {marks} }}"
        add_table("marks", "output", [rule])

    def get_endpoint_names(self):
        return list(self._group_ids)

    @contextlib.contextmanager
    def drop_packets(self, links, percent=100):
        """Drops this share of the packets of each (sender, receiver) in `links`."""
        matches = [match for link in links for match in self._match_link(*link)]
        rules = [f"{match} numgen random mod 100 <= {percent - 1} drop" for match in matches]
        table = f"fault{next(self._table_numbers)}"
        # On the input hook, the sender sees a silent loss and not an error from send().
        add_table(table, "input", rules)
        yield
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    def _match_link(self, sender, receiver):
        for port in self._ports[receiver]:
            yield f"ct direction original ct mark {self._group_ids[sender]} tcp dport {port}"
        for port in self._ports[sender]:
            yield f"ct direction reply ct mark {self._group_ids[receiver]} tcp sport {port}"
