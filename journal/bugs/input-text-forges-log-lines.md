# Names in a build's input forged log lines

Found by an independent test (a model).

**Symptom.** A field or file name with line feeds and ESC wrote its own lines and terminal escapes into the logs of the controller and the workers, and into `flashvec builds`.

**Cause.** Single call sites escaped their arguments, and the others did not.

**Fix.** The log's formatter, every error that leaves a server, and the tables and text of commands escape control characters and invalid UTF-8. A command's own
error indents the text after a line feed, because some quote a log; a second test found that it could still start a line. The cost is one pass over each message.

**Tests.** `SanitizeMessageTest.EscapesControlCharacters`, and `test_text_of_an_input_forges_no_line_of_a_log_or_a_terminal` in `tests/test_security.py`.
