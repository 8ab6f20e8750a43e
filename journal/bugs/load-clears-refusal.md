# `load` erased the reason why a version was not published

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** After `load` of a refused version, its publication counted as successful. A failed `load` marked a
once published version as refused.

**Cause.** Loading and publication stored their results in one field.

**Fix.** Each has its own.

**Cost.** None.

**Tests.** `ReconcilerTest.LoadingACanaryKeepsTheResultOfItsPublication`.
