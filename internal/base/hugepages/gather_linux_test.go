package hugepages

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyTheProgramAndSmallPrivateMappingsAreGathered(t *testing.T) {
	const maps = `00400000-01800000 r-xp 00000000 fe:00 17    /opt/my varve
01800000-02e00000 r--p 01400000 fe:00 17    /opt/my varve
02e00000-02f00000 rw-p 02a00000 fe:00 17    /opt/my varve
02f00000-05100000 rw-p 00000000 00:00 0 
10000000-11000000 ---p 00000000 00:00 0 
20000000-60000000 rw-p 00000000 00:00 0     [anon: Go: heap]
70000000-70800000 rw-p 00000000 00:00 0     [anon: Go: immortal metadata]
71000000-71800000 r--p 00000000 fe:00 18    /data/segment
`
	want := []mapping{{0x400000, 0x1800000, true}, {0x1800000, 0x2e00000, true}, {0x2f00000, 0x5100000, false}, {0x70000000, 0x70800000, false}}
	if got := parseMappings(maps, "/opt/my varve"); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestMemoryThatIsMostlyUntouchedIsNotGathered(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel that refuses has none.
	at := uintptr(unsafe.Pointer(&memory[0]))
	var first byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, 1, uintptr(unsafe.Pointer(&first))); errno == 0 && first&1 == 1 {
		t.Skip("this kernel calls every page resident")
	}
	if memory[0] = 1; mostlyResident(at) {
		t.Fatal("one page counts as most")
	}
	for i := range memory {
		memory[i] = 1
	}
	if !mostlyResident(at) {
		t.Fatal("all pages do not count as most")
	}
}
