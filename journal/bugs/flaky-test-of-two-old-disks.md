# A test of two old disks depended on when a witness saved its stamps

Status: fixed

CI found it once on a loaded machine: `TestTwoOldDisksWithOutsideStampsWaitForADownVoter` did not commit after the intact voter had returned, and both old disks had stopped with `ErrStaleDisk`.

A node saves the stamps of its peers once per election timeout. If the intact node had done so between the commit and its stop, it recognized both old disks on its return. They then stop by design, and a real node rejoins as a new one.
The test did not restart them, so the group kept waiting for them.

The test now forces both cases, and replaces the disks that stop. Each requires the commit and the acknowledged entry, with the former timeouts. Both passed 32 times at a load average above 100.

**Cost:** none. The product is unchanged.
