package client

import "testing"

func TestPartsThatWouldUndoEachOtherAreRefusedUnsent(t *testing.T) {
	for name, extra := range map[string][]Change{
		"a copy into a restored folder":   {Copy("source", "d/copied"), Restore("d/", "v1")},
		"a deletion in a restored folder": {Delete("d/unwanted"), Restore("d/", "v1")},
		"a move out of a restored folder": {Move("d/a", "b"), Restore("d/", "v1")},
		"a restore within another":        {Restore("d/e/", "v2"), Restore("", "v1")},
		"a copy under a folder's copy":    {Copy("source", "d/a"), Copy("e/", "d/").Recursive()},
		"two folders into one":            {Copy("e/", "d/").Recursive(), Move("f/", "d/").Recursive()},
		"a put over a moved folder":       {Move("e/", "d/").Recursive(), Put("d/a", Source{})},
	} {
		t.Run(name, func(t *testing.T) {
			wantCode(t, checkApart(split(append(manyPuts(1000), extra...), maxBlockBytes)), Invalid)
		})
	}
}
