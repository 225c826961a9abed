# Reading payment files

A misread amount is a wrong payment that no later check catches, so the parser prefers a refusal to a guess.

## Amounts in CSV

| Option | Verdict |
|---|---|
| The delimiter fixes the decimal mark | Rejected. Swiss files use semicolons with points, and German LibreOffice quotes decimal commas. |
| The last separator is the decimal mark | Rejected. `1,000` JPY would pay 1. |
| Read the cell with each mark, and accept it if there is one reading | Chosen. Only `d.ddd` has two. |

In a three-decimal currency `1.250` is the normal form, so only there does the file's decimal mark decide.

A property test that inserts characters into a clean file found a real bug after 132 cases: an unclosed quotation mark in
the header's last cell swallowed two of three rows, and the batch was accepted. Data rows had the check, and the header
did not. After the fix, 200,000 cases passed.

An unquoted `1250,50` in a row that omits its reference has the right number of cells, and was read as 1250 with the
reference `50`. The docs called that undetectable, but the ambiguity itself is detectable: the two cells, unquoted and
joined, are a valid amount of the currency. Such a row is now refused. The price is that a whole amount before a reference
of up to three digits needs `.00`. Accepting it when other rows have numeric references was rejected, because the mistake
comes from editing one row of a good file.

## XML

roxmltree checks well-formedness and namespaces, but has no limit on depth or attributes. quick-xml streams, but leaves
those checks to its caller. So quick-xml scans for the limits and for a DTD, and roxmltree then builds the tree. A purely
streaming reader was not built: both passes together take about 0.1 s for 10,000 transfers.

Of 16 public sample messages, 12 parse to independently extracted values. Four are refused as they should be: wrong
totals, three debtors, decimals in a currency without any, and a namespace bound to an unused prefix.

## Settlement dates

`IntrBkSttlmDt` was ignored, so a message for next week moved money at once. Holding it until that day would need a queue and
a longer expiry, so it is refused (DT01). The date has no time zone. Comparing it with the UTC date would refuse a bank east
of UTC each morning, so it counts as begun at UTC+14. A date that has begun stays begun, so a retry is never refused for it.
The 16 public samples parse as before.

## Statements

camt.053 states the closing balance before the entries. Reading the history twice would double the download and the
verification, so entries go to a temporary file instead.

One run of the `measure` example, on a loaded machine:

| Work | Small | Large | Peak memory, large |
|---|---|---|---|
| CSV statement, 10,000 and 1,000,000 entries | 11 ms | 1.3 s | 2.6 MB |
| camt.053, the same | 42 ms | 7.2 s | 2.9 MB |
| CSV file, 100 and 10,000 transfers | 0.7 ms | 32 ms | 11 MB |
| pacs.009, the same | 1.3 ms | 109 ms | 27 MB |
