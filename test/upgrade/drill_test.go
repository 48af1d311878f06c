package upgrade

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// standIns take the place of the programs that would reach other machines. Each has the test do its work.
const standIns = `
scp() { echo "> install $1 ${2%%:*}"; read done; }
ssh() { echo "> $3 $1"; read done; }
curl() { echo "> ready"; read done; }
`

// drill runs the commands under a heading of the operator's guide, as they are written, and returns what they print.
func (s *site) drill(heading string, env ...string) string {
	s.t.Helper()
	guide, err := os.ReadFile("../../docs/operating.md")
	must(s.t, err)
	block := regexp.MustCompile("\n###? " + heading + "\n(?s).*?```sh\n(.*?)```").FindSubmatch(guide)
	if block == nil {
		s.t.Fatalf("the guide has no commands under %q", heading)
	}
	shell := exec.CommandContext(s.t.Context(), "sh", "-ec", "exec 2>&1"+standIns+string(block[1]))
	shell.Env = append(env, "VARVE_CONFIG="+s.ConfigFile(), "PATH="+filepath.Dir(thisBuild.path())+":"+os.Getenv("PATH"))
	done, err := shell.StdinPipe()
	must(s.t, err)
	printed, err := shell.StdoutPipe()
	must(s.t, err)
	must(s.t, shell.Start())
	var output strings.Builder
	for lines := bufio.NewScanner(printed); lines.Scan(); fmt.Fprintln(&output, lines.Text()) {
		if work, asked := strings.CutPrefix(lines.Text(), "> "); asked {
			s.standIn(strings.Fields(work))
			fmt.Fprintln(done)
		}
	}
	if err := shell.Wait(); err != nil {
		s.t.Fatalf("%v\n%s", err, &output)
	}
	return output.String()
}

func (s *site) standIn(work []string) {
	switch work[0] {
	case "install":
		s.Install(work[1], work[2])
	case "restart":
		s.Stop(work[1])
		s.Restart(work[1])
	case "ready":
		s.AwaitMap()
	}
}
