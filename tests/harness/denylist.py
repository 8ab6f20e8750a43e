"""Denials that are too large for the index record, and therefore write an object to the store."""

MAX_RECENT_ID_COUNT = 256


def pad_denial(denied_id):
    """Returns `denied_id` and further ids, which no index has and no other id's result shares."""
    first_id = 2**62 + int(denied_id) * MAX_RECENT_ID_COUNT
    return [denied_id, *range(first_id, first_id + MAX_RECENT_ID_COUNT)]
