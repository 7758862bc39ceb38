# `publish` signs a private key that is written as source code, or in base64

**Found by** an independent check of clients and connectors.

**How it showed.** A PEM key was signed when its lines were strings in Python or a macro in C, and when it was a kubeconfig's
`client-key-data`.

**Cause.** The search knew a few ways in which a line can end after a key's heading, and decoded nothing.

**Fix.** It now joins long lines of base64 that lie close together, whatever stands between them, decodes them, and searches
the result for every kind of secret. So it needs no list of each language's quotes. It also knows OpenSSH's binary form.

**Test.** `nor_as_strings_of_source_code_or_in_base64`.

**Cost.** Passages of base64 are searched four times more, once for each alignment. Of other bytes, the new step reads about
one in 40.

**An independent check of the fix** still had the release key signed in two forms. Wrapped inside a JSON string, its short last line was dropped, because only white space
was skipped before that. We then took the next digit for its start, and a further check had the key signed as strings of source code. The longest run of digits nearby now counts, and the test has all these forms.

**What was left.** A key that was compressed and then put in base64 was missed, until [37.5](37.5-keys-that-were-packed-or-encrypted.md).
