# Root's `keys rotate` made a SoftHSM key that the node could not use

**Found by** a model tester, under the systemd layout. The node lost its vote at the motion.

**Cause.** Root gave the key file to the service's user, but SoftHSM stores the key itself in files of their creator.

**Fix.** Root uses the token as the owner of the PIN file, for a voting or a payment key.

**Test.** `root_generates_a_rotated_key_as_the_owner_of_the_pin`.
