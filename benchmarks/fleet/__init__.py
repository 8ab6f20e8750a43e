"""A benchmark of the build and of serving on several machines; see README.md."""
