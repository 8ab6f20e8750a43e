"""Checked queries whose timeout is short enough to expire on a busy machine."""

import itertools

import flashvec
from harness import wait_until
from harness.served_index import QUERY_COUNT
from history.checker import TRANSIENT_CODES

INTERACTIVE_TIMEOUT_SECONDS = 0.1


class InteractiveClient:
    def __init__(self, index):
        self._index = index
        self._client = index.cluster.connect()
        self._query_indices = itertools.cycle(range(QUERY_COUNT))
        # Records the answers that later ones are compared with.
        index.check_queries()

    def send_query(self):
        """Returns the status code. Fails on a wrong answer or a permanent error."""
        query_index = next(self._query_indices)
        try:
            self._index.check_query(self._client, query_index, timeout=INTERACTIVE_TIMEOUT_SECONDS)
        except flashvec.FlashvecError as error:
            if error.code not in TRANSIENT_CODES:
                raise
            return error.code
        return "OK"

    def wait_until_all_queries_are_answered(self):
        """Waits for QUERY_COUNT consecutive answers."""
        wait_until(lambda: all(self.send_query() == "OK" for _ in range(QUERY_COUNT)))
