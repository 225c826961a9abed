# No instruction in a payment file is ignored

## The problem

The parser read the elements that it needed and skipped the rest. So `FrTm`, `RjctTm`, `XpryDtTm`, a settlement account and a
CSV's value date had no effect, and a payment dated 60 days ago settled. Adding those five would have left the next one open.

## Elements

| Option | Result |
|---|---|
| A list of refused elements | Open to every element that a later schema adds: pacs.008.001.13 added `XpryDtTm` in two positions, and `PmtSgntr` |
| Validate against the XSDs | They cannot be distributed, and a valid element can still be ignored |
| **One table of all elements; any other refuses the message** | Chosen. The 14 pacs schemas and 4 header schemas have 116 distinct paths at the levels that carry instructions, and a script found each name in the table. |

The table also drives the times: an element that is classified as a time is collected by the same walk, so none can be listed and then left unread.

Judgements that could have gone the other way:

- `TillTm` is a deadline. T2 only warns when it passes, but the schema defines it as the time until which the payment may settle.
- `SttlmTmIndctn` is descriptive. It says that a payment was booked, which suggests a refusal, but CBPR+ forwards it from an earlier leg.
- `SttlmAcct` is refused with every method, also `CLRG`, where the message rules forbid it.
- A time of day with an offset was first read on the value date in that offset. That was wrong: see [business-days.md](business-days.md).
- Two value dates refuse the file. Splitting it needs derived batch ids, and a retry through another client would have to derive the same.

## CSV columns

| Option | Result |
|---|---|
| Ignore and warn, as before | `status=cancelled` and `due date` pay at once |
| Refuse cells that look like dates | Misses `status` and `hold` |
| Refuse, unless the name ends in a descriptive word or the caller names it | Chosen for 0.2.0, and wrong. `Approved (yes/no)`, `Status ID` and `status_name` end in such a word, so cancelled rows were paid. |
| A list of whole descriptive names | Still a guess: `Remarks` can hold `do not pay` |
| **Refuse every unknown column that has a value, unless the bank declares it** | Chosen. It was first rejected because it breaks each export with a `Remarks` column. That now costs one refusal, which names all columns, and one line in `client.toml`. |

Three smaller guesses went with the word list:

- A first column without a name was taken for row numbers, whatever it held. It must now hold increasing whole numbers, so `x` or `CANCELLED` there
  refuses the file. Refusing it always would break the default export of a data frame.
- Names were compared without punctuation, so declaring `#` also ignored `%` and every column without a name. Such names now match only themselves.
- A declared name was mapped to its synonym, and then had no effect on a column that is read. It now applies first, so an export with
  `payment_date` and `value_date` can drop either.

An unknown column that is empty is let through, since it states nothing about any row.

## Quotation marks

The `csv` crate never fails: it reads `"Order "A" paid"` as `Order A" paid"`, and `"12"5` as the amount 125. It has no strict mode.

| Option | Result |
|---|---|
| Keep the inner marks | A guess. In `"a "b", c"` it would also have to guess where the cell ends. |
| A parser of our own | A second implementation of RFC 4180 |
| **Encode each quoted cell again, and compare it with the row as written** | Chosen. It also finds a last cell that is never closed. |

The refusal carries the batch as the lenient reader built it, because an earlier release may have paid that.

## Retries across the upgrade

A retry is recognized by its content hash, so a file must yield the batch that the first release made from it. Therefore leading zeros of
a batch id stay, and the date stays that of `CreDtTm` unless the batch could not be ordered on its value date. A file that is now refused
only for an instruction carries its batch in the rejection, so that the sender can report an earlier settlement and not RJCT.

`MsgId` `NONREF` is the exception, because only one such message a week could settle. Its retry gets a new id, and is recognized by its UETR, which T2 requires.

## Encodings

RFC 7303 alone is not enough: `charset=ISO-8859-1` on UTF-8 bytes decodes without an error, into other text. Refusing every conflict between
the header and the XML declaration would refuse correct files, and miss a CSV. So the stated encoding is used, and a file that is also valid
non-ASCII UTF-8 is refused. Nothing is decoded by a guess.

## Statements

Five importers were run on one statement with five entries.

| Importer | camt.053.001.08 | camt.053.001.02 |
|---|---|---|
| pycamt 1.1.1 | Whole | Whole |
| iso20022.js 0.0.15 | All entries; the counterparty as account and agent only | Whole |
| bankstatementparser 0.0.29 | All entries; no counterparty | Whole |
| ofxstatement-iso20022 0.8.1 | All entries; no counterparty | Whole |
| okane 0.5.0 | Reads only version 2 | All entries; no opening balance |

The first guess was that adding `RltdPties` would show the counterparty. Three of them look for `Cdtr/Nm`, which version 8 forbids, hence
the second format. Adding `DbtrAgt` with only a `BICFI` made iso20022.js throw, so each agent also has `Othr/Id`. ofxstatement needs
its `iban` setting, fails without `CLBD`, so on an open period, and ignores the sign of a balance, so it refuses an overdrawn account.

## Variants

Of 174 saved variants of four samples, none was misread. Two ordinary ones are refused on purpose: amounts in scientific notation,
which a spreadsheet may have rounded.

After the changes to columns and quotation marks, none of 204 variants of the seven samples was misread. An added column is now refused by its name.
