"""Counts function calls. cProfile would also count those of other tests' background threads."""

import sys


def count_calls(function, *arguments, **options):
    """Returns the calls of Python and built-in functions that `function` makes in this thread."""
    events = []
    sys.setprofile(lambda frame, event, argument: events.append(event))
    try:
        function(*arguments, **options)
    finally:
        sys.setprofile(None)
    return events.count("call") + events.count("c_call")
