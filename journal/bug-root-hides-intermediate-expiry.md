# A root certificate hid the expiry of its intermediate authority

**Found by** an independent tester of the operator's tools (a model), from reading the code.

**Symptom.** With both in `tls_ca_file`, the expiry metric had the root's date, so no alert came before the
intermediate expired.

**Cause.** The file's certificates counted as alternatives, of which the latest decides.

**Fix.** One that has issued another of them is no alternative.

**Test.** `SecurityTest.RootDoesNotHideTheExpiryOfItsIntermediateAuthority`.
