# `fit` rounded a renamed tensor that training had not changed

**Found by.** An independent check of the clients and connectors.

**How it showed.** Two constant masks began alike, and every name gained a prefix. 4,656 ones of a mask became 0.918 or 1.002. A new tensor that began
with rows of zeros was rounded too.

**Cause.** Partners were judged by their first 16 rows and columns alone, and the first that agreed was taken.

**Fix.** A tensor with the very same numbers is looked for first, under any name, transposed or cast, and is compared whole. The sample that judges
likeness spans the tensor: its rows and columns lie ever farther apart, so it still survives resizing. A sample of one number throughout proves
nothing. A trained weight that is a whole number is never rounded, so a mask that grew stays a mask.

**What failed.** A hash of each tensor was suggested, and not built, since it would miss a constant that was also cast or transposed.

**Test.** `a_frozen_tensor_is_kept_though_another_that_is_nearly_the_same_has_its_name`, `a_new_tensor_is_kept_though_it_begins_as_an_old_one_does`
and `a_mask_that_grew_is_still_a_mask`.

**Cost.** Each pairing reads the frozen tensors once more. A tuned tensor with rows inserted near its start may count as new, and is then sent
exactly.
