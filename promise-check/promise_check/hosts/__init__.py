"""The processes, disks and links of a cluster."""
