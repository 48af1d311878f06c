# A simulated disaster that took five disks from files of four copies

Seed 2000114014 failed on 28d76fb1: three files were lost, though their namespace had needed no recovery.

The round took an image of the root's two survivors at 3.161 s. At 3.647 s it wiped the other three voters, and put the two back on their images.
The files were committed at 3.204, 3.614 and 3.618 s, with four copies among those five of the seven nodes. So every copy was taken, which is beyond any protection.
Varve listed just those files as lost. The scene had counted the wiped disks against the copies, and not the old ones.

To leave such rounds out would end the only test of a root that is recovered from old images. So the judge now excuses a lost file only if its commit may have fallen between such an image and its strike.
It must still be listed, and read as `damaged`. Every other file is judged as before.

## Two old disks of three

Seed 2000120020 failed on a9d6ba24: version 439 was given twice. The root's two survivors were also two of that namespace's three voters.
They committed while the third lagged, and both were then put back on images from half a second before. That is a majority of old disks, which no rule can tell from none.
The scene already avoided an old disk beside an emptied one. It now takes no image either where most of a namespace's voters would go back.
An independent review calls that an easier workload: it also leaves out such images as watchers would have found. The report now counts them: 5 rounds of 16 in eight seeds.

## The sweep

Of 3,300 new seeds on eleven builds from 1cfd62c4 to a4e30ec4, these two failed, and 712171 (entry 258). At 1d772893 or just after, 127 of 128 mutants were caught.
`trust-a-survivor-of-an-earlier-era` survived its test, in a single run on a crowded machine. By reading, the old notaries may not answer in that test, which would hide the change.

That reading was wrong: they answered in 12 runs of 12. But the test stopped the second era's voters one by one, and in one of those runs the last two told the notaries of an entry, which is enough to refuse the claim.
They are now cut off at once. The mutant was then caught in 36 runs of 36, and the true code passed as many.
