# The Go client's times sorted and compared wrongly, and some didn't come back

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** 12:00:00, 12:00:00.5 and 12:00:00.51 sorted in reverse, and times in two zones by their clocks. A zone with seconds in its offset came back
30 s off, and a year of five digits not at all.

**Cause.** The client wrote `time.RFC3339Nano`, in the value's own zone. That drops trailing zeros, and `Z` sorts after the digits.

**Fix.** It writes UTC with nine digits and `-00:00`, and refuses years outside 0 to 9999. Earlier text is read as before. The zone is no longer kept.

The obvious `Z` was rejected. In a column that isn't declared for times, such as `max(at)`, the driver must choose between a time and a string without seeing
the destination, and package `sql` respells a time that is scanned into a string. Docker and others write nine digits with `Z` or `+00:00`, and their text would
have lost its zeros. No UTC text that `time.RFC3339Nano` gives back unchanged can sort. So a time that the client wrote, scanned into a string, is the same
instant in other text. `TestSQLDriver` now expects that string in UTC.

**Test.** `TestTimesComeBackAndSortAsTheyAre`, with `TestTimesThatEarlierReleasesWroteComeBack` and `TestOtherProgramsTimesStayTheSameText`, in `client`.

**Review.** An independent tester (a model) judged the change to `TestSQLDriver`. It is still an exact comparison, but no longer of the same thing: the old one
checked that a string gets the stored text, and the new one accepts other text. That [breaks programs that pass the string back](scanned-time-misses-its-row.md).
