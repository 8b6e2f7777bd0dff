"""How a site keeps anything durably on two disks: the stored kinds, mirrored files, the log, and its own identity."""
