# Writes read their files with the columns of the index

## Problem

Builds inherited `--id-column` and `--embedding-column`, but the commands that write rows resolved each file alone, with their own
partial copy of a node's checks. Tests showed [wrong rows](bugs/writes-ignore-id-column.md) and
[partial writes](bugs/small-command-write-not-atomic.md). The options below were compared by reading, not timed.

## Where the command gets the schema

| Option | Outcome |
| --- | --- |
| Add the names to the catalog's version summary | Versions of release 0.5.0 would lack them, and the checks also need the dictionaries |
| Read the manifest from the store | A writer would need the store's credentials |
| Send each call to a node with a flag for validation only | A node of 0.5.0 would ignore the flag and write, and all rows travel twice |
| **The controller returns the manifest without its lists** | Chosen. It works for every stored version, and the command can run the node's own validation. The answer includes the tag and the attributes of a build that is not published yet, which nodes accept too |

An id list asks only if it has column names, so a takedown from a plain list depends on nothing new. It
[asks the nodes first](bugs/id-list-unchecked-without-controller.md).

## A file without the index's id column

| Option | Outcome |
| --- | --- |
| Use `id`, as a build does | Overwrites other rows if `id` is a surrogate key |
| Always refuse | Breaks jobs that build from `item_id` and write from `id`, as the manual allowed |
| **Refuse if the input of the build had an unused `id`** | Chosen. The manifest records that. A version of 0.5.0 that was built with `--id-column` counts as having one |

A build still falls back, with a warning: it replaces all ids together, and a rollback undoes it.
