# 27.11: a valid token is called revoked by a shore that cannot tell

**Seen.** By an independent check of the API. Requests that were under way got 401 when a cut-off shore stopped taking
tokens.

**Cause.** Only the first check of a request told a shore that is not ready from a token that is wrong. A token that was
made elsewhere during the cut got 401 too.

**Fix.** Every check has the same three answers, and the third is always 503, which commands take for silence. A shore
with no majority says 401 only of a token that it knows to be revoked or suspended.

**Test.** `a_token_is_called_wrong_only_by_a_shore_that_can_tell`, and on real daemons
`once_it_cannot_tell_it_answers_503_even_to_a_request_under_way`.

**Cost.** A mistyped token gets 503 at a shore that is cut off.
