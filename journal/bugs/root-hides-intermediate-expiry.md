# A root certificate hid the expiry of its intermediate authority

**Found by** an independent tester of the operator's tools (a model), from reading the code.

**Symptom.** With both in `tls_ca_file`, the expiry metric had the root's date, so no alert came before the
intermediate expired.

**Cause.** The file's certificates counted as alternatives, of which the latest decides.

**Fix.** The metric follows the issuers of the process's own certificate. A first attempt only ignored each authority
that had issued another, which a tester (a model) showed to fail with two intermediates or an unused one.

**Test.** `SecurityTest.RootDoesNotHideTheExpiryOfItsIntermediateAuthority`.
