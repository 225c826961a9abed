# A NUL hid another bank's formula in a CSV statement

**Found by** a model tester of payments. LibreOffice 7.4 showed the reference `\0=2000+2` as 2002.

**Cause.** The escape looked past white space and quotation marks only. LibreOffice drops NUL before it looks for `=`.

**Fix.** The escape looks past every character without a glyph of its own: control, format, combining, private and unassigned ones. It also covers
the full-width forms of `=`, `+`, `-` and `@`. Batch ids and funding notes use the same function, and the project has no other CSV writer for users' text.

**Measured.** With each character of the Basic Multilingual Plane and each tag character before an unescaped formula, LibreOffice evaluated it only after NUL,
`=` and an unquoted carriage return. The wider set is for other spreadsheets, which were not tested.

**Cost.** The statement of an ended period with such a reference gains an apostrophe, compared with 0.3.0.

**Test.** `csv_escapes_a_formula_behind_invisible_characters` failed before the fix.
