# An attachment unprotected enforced members

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** After `alliance attach` to a parent that had their prefixes on trial, or lacked one, 3,999 of 3,999
  spoofed packets were delivered.
- **Cause:** The first grant replaced the protected set and the stages without a check.
- **Fix:** The leader delays a first grant that would harm a member, and the command exits 3 with the remedy. A first
  version also withheld the reports, which stopped every attachment: a parent sends its state only after a report. The
  child now reports the delayed grants as settled, so that the remedy can complete.
- **Cost and limits:** Such an attachment waits for the parent's administrator.
- **Test:** `test_attachment_waits_until_it_harms_no_member` in `tests/life_cycle/test_other_members.py`.
