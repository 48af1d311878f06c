package upgrade

import "github.com/tidewater-imaging/varve/test/scene"

// doWhatLaterRulesTreatOtherwise logs entries that this build would answer in another way if they were new. It takes
// whatever the release answers, and notes what has come of it.
func (n namespace) doWhatLaterRulesTreatOtherwise() {
	n.deleteWhatIsGone()
	n.writeUnderAReplacedArray("zarr.json")
	n.writeUnderAReplacedArray(".zarray")
	n.useABranchNameAgain()
	n.pinTwice()
	n.raiseProtection()
	n.survey()
}

func (n namespace) deleteWhatIsGone() {
	version := n.commit(put("lock", "held"), put("other-lock", "held"))
	conditional := func(path string) object { return with(deletion(path), "if_version", version) }
	first, second := n.begin("", conditional("other-lock")), n.begin("", conditional("other-lock"), put("second-holder", "too"))
	n.do("CommitTransaction", object{"transaction": first})
	n.write("CommitTransaction", object{"transaction": second})
	n.commit(conditional("lock"))
	for _, ref := range []string{"", n.begin("", put("kept-open", "yes"))} {
		n.write("Commit", object{"transaction": ref, "changes": []object{conditional("lock")}})
		lenient := with(conditional("lock"), "delete", object{"missing_ok": true})
		n.write("Commit", object{"transaction": ref, "changes": []object{lenient, put("holder", "too")}})
	}
}

func (n namespace) writeUnderAReplacedArray(description string) {
	folder := "array-with-" + description + "/"
	n.commit(put(folder+description, `{"chunks": [2, 8]}`))
	job := n.begin("", put(folder+"c/1/0", "rows 2 and 3"))
	n.commit(put(folder+description, `{"chunks": [4, 4]}`))
	n.write("CommitTransaction", object{"transaction": job})
}

func (n namespace) useABranchNameAgain() {
	for _, end := range []string{"CommitTransaction", "CommitTransaction", "AbortTransaction", "CommitTransaction"} {
		n.write("BeginTransaction", object{"branch": "nightly"})
		n.write("Commit", object{"transaction": "nightly", "changes": []object{put("nightly", end)}})
		n.write(end, object{"transaction": "nightly"})
		n.write(end, object{"transaction": "nightly"})
	}
	n.write("BeginTransaction", object{"branch": "nightly"})
}

func (n namespace) pinTwice() {
	n.do("CreateSnapshot", object{"name": "twice"})
	n.write("CreateSnapshot", object{"name": "twice"})
}

// raiseProtection raises the stripe of a file that chose its own protection, and makes copies the default.
func (n namespace) raiseProtection() {
	n.do("Commit", object{"protection": "erasure", "changes": []object{put("chosen", string(scene.Content("chosen", 100_000)))}})
	n.do("UpdateNamespace", object{"settings": object{"protection": "replicated", "stripe": scheme(2, 2)}})
	n.do("Commit", object{"protection": "erasure", "changes": []object{put("chosen-later", "after the raise")}})
	n.do("UpdateNamespace", object{"settings": object{"copies": scheme(1, 2)}})
}

// useANamespaceNameAgain is for level 0, at which a name did not rest.
func (s *site) useANamespaceNameAgain(name string) {
	s.create(name, striped()).commit(put("a", "the first owner's"))
	s.call("DeleteNamespace", object{"name": name})
	successor := s.create(name, striped())
	successor.commit(put("a", "the second owner's"))
	successor.do("CreateSnapshot", object{"name": "second"})
	successor.survey()
}
