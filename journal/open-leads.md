# Leads that nobody has reproduced or ruled out

None.
