# D12: a PGP private key was published

**How it showed.** `new-fleet` and `publish` took a model with a PGP private key inside JSON, or in the binary form that `gpg` writes by default.

**Cause.** The search skipped one escaped line ending, and PGP's armour has two. It knew no binary form.

**Fix.** Any number are skipped. `secrets/pgp.rs` looks for a secret-key packet anywhere in a file, and reads on into the public half, so that weights do not pass for one.

**Test.** `keys_are_never_published` has both forms now.

**Cost.** One more pass over the model when it is published.

**An independent check** tried keys that `gpg` made, of nine kinds. Their public halves and 300 MB of noise were rightly taken. So, wrongly, were an RSA key of 2,080 bits, armour as a JSON list of lines, in XML or with a `Charset`
header, and the file in which `gpg` itself keeps a key. Those are now refused, and are in the test. Nobody else has checked that mend.

A later check ran the widened search over 110,000 files of ordinary software, and over 4 GB of made-up weights. It refused nothing that the narrower one had let pass, and none of the weights. No trained model was tried.
