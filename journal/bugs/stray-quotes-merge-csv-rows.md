# Two stray quotation marks paid one bank the amount of another

**Found by** a model tester of payments. In `creditor,reference,currency,amount`, two rows had a ditto mark as their reference. The first
creditor got the second row's 9,000.00 instead of 2.00, the second got nothing, and the file was reported as settled.

**Cause.** The marks enclose a valid quoted cell, and the merged row has the right cell count. The only guard required two delimiters in
one later line of a cell, which a text column in first or second position never has. The same guard refused a real address with two commas.

**Fix.** `csv_merging.rs` also reads each line of such a row with the marks as text. It refuses the row if a later line states a
second creditor, currency and amount in their columns. If it repeats only one of them, the line must also have the shape of a row, and not of prose.

**Elsewhere.** The header could swallow a transfer in the same way, and so could a title. Two marks in one line merged cells, so that a
value date was lost or a fee column became the amount; a short row is now refused if splitting one cell gives another valid payment.

**Failed attempts.** Counting the delimiters of all lines was rejected by reasoning, because it refuses lists of invoices. The property test of real
references broke nine versions of the rule, with a BIC at the start of a line, `Miete 12,50`, and `Ann, Bob`, where Bob is a currency. A second model
tester broke the version that passed, both ways. Amounts after a space with currencies in lower case were taken for prose, and still merged. And
`RENT` above `FEBRUARY` was refused before blank cells, since the month has the form of a BIC. Now case and spaces are ignored if several columns repeat, and the
closing mark stays part of its cell, where it makes a value invalid. Both tests failed once they varied case, spaces and blank cells too.

A third tester put ditto marks in adjacent columns. They form a quoted delimiter, so that line had a cell too few and was skipped. A row with a line break is now also
read with every such cell split, except a number. `ditto_marks_in_three_columns_change_no_payment` tries all 512 patterns in three rows, and failed before that.
A correctly quoted cell in the same row then hid the merge, since both readings split it. Every combination of the first four such cells is now read. A tab no longer counts
as padding of a number: `number_before_a_tab_hides_no_merged_rows`, which failed before.

**Cost.** The two readings cannot always be told apart. A real reference with a line that is itself a row, such as `1,2,3,4` in a file of four
columns, can be refused. Two merged rows can pass if two or more of their required cells are invalid.

**Tests.** All five in `csv_merging.rs` failed before the fix. `stray_quotation_marks_change_no_payment` and `keeps_a_reference_with_several_lines`
vary the column order, the delimiter and the row count; each also passed 100,000 cases.
