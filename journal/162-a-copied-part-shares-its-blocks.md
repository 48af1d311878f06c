# 162. A copied part shares its source's blocks

## The problem

The documents say that a copy within a namespace moves no bytes. boto3 copies any object of over 8 MiB in parts, and each part was read and stored as new blocks.

## The options

| option | |
| --- | --- |
| Share blocks only where a part's ends are theirs | It covers what boto3 itself uploaded in equal parts, and nothing that came by `varve put` or one PUT. |
| Let any file name a slice of a block | Every reader, hash and manifest would have to know. |
| Note the source in the part, and copy at the completion | The source may be gone by then, and S3 allows that. |
| The part holds the whole blocks that cover it, and says which slice it is (chosen) | The upload keeps them alive as any transaction does. Only the S3 door knows of slices, and no file of a version has one. |

The completion joins neighbouring slices of a block. What is not a whole block then is stored, as a hidden file of the upload that is named by its contents, so a repeated completion finds it.

## What it gains and costs

A test copies 17 MiB, in blocks of 8 and parts of 5. In order it has no new block. With a byte off each end it has two, and with its halves swapped two.

A part is still **read** inside the cluster, since its ETag is the MD5 of its bytes, and the stores check the blocks that it names. So the gain is in space and writes; the time was not compared.
An ETag that is no MD5 would spare the reading, but the door promises what S3 does. Parts that are copied out of order are now stored at the completion, one after another, where they were stored side by side.
