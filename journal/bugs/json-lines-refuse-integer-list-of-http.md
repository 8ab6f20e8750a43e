# JSON Lines refuses an integer list in the form that HTTP returns

**Found by** an independent tester of the clients (a model).

**How it showed.** The attribute `[1, "9007199254740993"]` was refused: "expected only strings or only integers".

**Cause.** The reader made the list before it converted the value to the attribute's type.

**Fix.** In a list that has a number, the string of an integer from 2^53 in magnitude is that integer, as in HTTP requests. A list
of only strings is still converted only for an attribute that is known to hold integers.

**Test.** `JsonLinesReaderTest.ReadsAnIntegerListInTheFormOfHttp`.
