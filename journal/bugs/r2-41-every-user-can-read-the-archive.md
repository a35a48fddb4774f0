# Every user could read the archive

**Found by** an independent check of the archive.

**How it showed.** In a folder that existed already, any user read the data. By reading, half of a pair of AWS settings led to the machine's own role.

**Cause.** Only a new root got a mode. The guard took any one variable for credentials.

**Fix.** `timelines/` is closed to other users, at each start and by each keeper, so existing archives are too. The guard wants whole pairs.

**Cost.** A restore by another user needs the folder's group.

**Tests.** `other_users_cannot_read_an_archive_in_a_folder_that_they_can` and `half_of_a_pair_of_credentials_is_refused`.
