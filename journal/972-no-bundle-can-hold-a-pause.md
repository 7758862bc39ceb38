# 972: no bundle can hold a pause

**The problem.** `export` writes the pauses of rollouts to a second file. `GET /v1/export` answers with one file, so an island that is served
that way hears no pause and no resume ([bug 31.1](bugs/31.1-a-pause-stops-no-boat.md)).

**The limit.** A boat's commands are as old as its package, even after it has taken a new program by radio. So `import` of 0.4.0 must go on reading every export, or the
island would hear no rollback while any pause or resume mattered.

**The attempt.** We put a real signed pause into a real export in every place that the format has, and gave each to `import` of 0.4.0.

| Where the pause was | `import` of 0.4.0 |
|---|---|
| Nowhere | Takes the export. |
| In an entry of a new kind | Refuses all of it as damaged. |
| In an entry for a record | Refuses all of it, for a record of an unknown format. |
| Behind the charter, in its entry | Refuses all of it, since the signature fails. |
| In the closing entry, or after it | Refuses all of it as damaged. |
| In a second bundle that is joined on | Refuses both. |

The reader's code says the same: each byte is the label, a length, or covered by a signature or a hash that it checks. It passes over only records that are truly signed, of a kind
that it knows, and outdated. What is left is to spell the pause in the order of the records, or as a sham stage. Both are disguised fields.

| Other option | Why not |
|---|---|
| Leave a paused version's stages out of the export | That stops no boat that has the stage, and carries no resume. A rotation that was made from such an export would void those stages. |
| Answer with an archive of both files | Every pipeline that hands the answer to `import` would break. |
| Put the pauses in a header of the answer | The caller must still make a second file, and `GET /v1/status` has those bytes already. |

**So** one file cannot do it until no boat has the commands of 0.4.0. Both ways of getting the second file through the API work on real daemons: `driftnet export` with a token
writes it, and a file made from the `signed` fields of `GET /v1/status` stopped an island's boat. The manual now gives both.
