# A removal on a replaced machine, or in a confirmed copy, deleted the site's results

- **Found by** an independent test of restores.
- **Symptom.** The steward erased the old machine, or a test restore, with `site remove-run` and `site remove-dataset`. The
  serving site repeated both.
- **Cause.** [The guard](removal-in-restored-copy.md) asked only whether the directory looked restored. An original never
  does, and `site confirm-withdrawals` ends that state.
- **Fix.** A node directory gets a random id when it first serves, in a stamp that no copy has. The site stores it at the servers
  as a numbered key. The commands first read the keys of a majority, and send nothing unless the newest has their id.
- **Gaps of that fix,** found by a second independent test. A process added one key only, so an old machine that ran for 3 s stayed
  the newest; the site now adds another, with a backoff. A site of 0.3.0 has no key, so a confirmed copy passed; one that has never
  served now sends nothing. A refused removal reached the site through a shared mirror; with a mirror outside the node directory,
  the commands now ask before they write.
- **Further gaps,** found by a third independent test.
  - The old machine stayed the newest for the rest of the backoff, up to 600 s. The site now skips the backoff after 4 s without
    a new connection, because a second process redials within 2 s.
  - If no server answered, the commands wrote to a shared mirror. The site now keeps its id in an external mirror, in
    `.directory-id`. That decides only without a quorum, because a full mirror may hold an outdated id.
  - A `chown -R` invalidated the id, so a stopped site removed nothing. The file also has the id's inode, which a copy does not
    keep. Inodes can coincide across disks, so a match permits the deletion, but sends nothing to the servers.
- **Two more,** found by a fourth independent test. Each deleted both copies of a result at the site.
  - After `restore --mirror OLD/mirror`, the commands in `OLD` skipped the guard, because the mirror is internal there. It now
    applies to every mirror with `.directory-id`. The new directory writes that file once it has caught up.
  - A `cp -al` copy keeps the inode. An id with a second link no longer counts. The link also invalidates the original's stamp,
    so the original has to serve again before it removes anything.
- **An incomplete remedy,** found by the same test. Without servers, a site that is restored onto its mirror cannot catch up, so
  the advised restart did not end the refusal. The error now names the confirmation that does. Writing the id at the start would
  let a test restore that serves without servers take over the site's mirror.
- **The data directory,** found by an independent test under load. With `data_directory` on another disk and the mirror at its
  default path, a removal in a `cp -a` copy wrote its tombstone to the site's data directory, and the site deleted both copies.
  The guard and `.directory-id` now apply to each of the two directories that is or was external. The other commands erase only
  what has a tombstone already, except `site withdraw` (below).
- **Servers without a directory key,** found by an independent test of upgrades. Any quorum made the guard skip `.directory-id`,
  also one of rebuilt servers or of release 0.3.0, so a removal in a copy deleted the site's results again. It now skips the file
  only if a reply has this directory's key. With such servers, a site that could not update the file is refused until it has.
- **Rejected.** An id for each process would also tell volume snapshots apart, but a restart loop would exhaust the limit of keys.
- **Test.** `tests/simulator/cluster/test_replaced_directories.py`.
- **Cost.** One more request for each command, and one key for each restore or move.
- **Open.** For about 5 s after the old machine has stopped, it may still be the newest.
  Before the new machine has served, a removal on the old one cannot be told from a removal after a backup, which a
  restore must repeat. Neither can one on the original of a volume snapshot. A withdrawal in a copy still applies to the site, as
  in 0.3.0: it is a fact about a person, and a restored site's steward has to be able to store one before the start.
