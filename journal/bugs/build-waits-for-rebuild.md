# The daily build waited for a rebuild of the old vectors

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** A finished build stayed `waiting` until an earlier `rebuild` had been built and published, and then replaced it. The
rebuild after drift takes the same path.

**Cause.** `MustPublishBefore` exempted only recalibrations from the order of builds.

**Fix.** No build waits for a rebuild, which is refused if its base is replaced first. A rebuild still waits for earlier builds,
because its higher number would get them refused.

**Cost.** The overtaken rebuild runs to its end, as before, and stays `stored`.

**Test.** `test_build_does_not_wait_for_an_earlier_rebuild`.
