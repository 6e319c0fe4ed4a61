package mutants

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// backupSeeds is how many seeds each seeded test of backups tries by default.
const backupSeeds = 12

// The kinds of run that a seed has.
const (
	plainRun    = ""
	withMishaps = "_with_mishaps"
	withLosses  = "_with_losses"
	overS3      = "_over_S3"
	withKeys    = "_with_keys"
	withARole   = "_with_a_role"
)

const (
	repositoryDir = "../storage/backuprepo/"
	objstoreDir   = "../storage/objstore/"
	archiverDir   = "../lognode/archiver/"
	backupDir     = "../operator/backup/"
)

// backupsWithout wants a kind of run to fail.
func backupsWithout(rule, run, file, old, new string) mutant {
	return mutant{rule: rule, want: run, edits: []edit{{file, old, new}}}
}

var repositoryRules = []mutant{
	backupsWithout("prune reads back the snapshot that it keeps", withLosses,
		repositoryDir+"retention.go", "err = r.readBack(ctx, m)", "err = nil"),
	{rule: "prune reads back one that replaces only a leaderless snapshot", want: withLosses, edits: []edit{
		{repositoryDir + "retention.go", "r.readBack(ctx, m)", "func() error { if m.Snapshot == vouched(c.Snapshots)[0] { return nil }; return r.readBack(ctx, m) }()"},
	}},
	backupsWithout("prune keeps a new leaderless snapshot", withLosses,
		repositoryDir+"retention.go", " || s.Leaderless && max(s.Millis, s.writtenMillis) >= k.since.UnixMilli()", ""),
	backupsWithout("prune counts back from the repository's end for a leaderless snapshot", withLosses,
		repositoryDir+"retention.go", "c.present(o.Now)", "o.Now"),
	backupsWithout("prune relies on no snapshot that is younger than --keep", plainRun,
		repositoryDir+"retention.go", "if age < keep {", "if age < keep/2 {"),
	backupsWithout("prune relies on no snapshot of a lost history", withMishaps,
		repositoryDir+"retention.go", "relation != logpos.Contained", "relation != logpos.Contained && false"),
	backupsWithout("prune relies on no snapshot that the archive has not reached", withMishaps,
		repositoryDir+"retention.go", "if c.archiveEndsBefore(m.Snapshot) {", "if false {"),
	backupsWithout("prune relies on no snapshot that it cannot check", withLosses,
		repositoryDir+"checksum.go", "return ErrNeedsIdentity", "return nil"),
	backupsWithout("prune reads a snapshot without checksums with the key", withLosses,
		repositoryDir+"checksum.go", "inOrder(ctx, pieces, transfersAtOnce, r.getPiece,", "inOrder(ctx, pieces[:0], transfersAtOnce, r.getPiece,"),
	backupsWithout("prune lists the drafts and manifests twice", withLosses,
		repositoryDir+"prune.go", "for range 2 {", "for range 1 {"),
	backupsWithout("prune lists the segments twice", withMishaps,
		repositoryDir+"prune.go", "earlier...)", "earlier[:0]...)"),
	backupsWithout("prune stops unless it sees what it keeps", withLosses,
		repositoryDir+"prune.go", "return !read[s.name()] }); i >= 0", "return false }); i >= 0"),
	backupsWithout("prune listens for a draft's pulse", plainRun,
		repositoryDir+"pending.go", "return p.marked && p.pulsing", "return false"),
	backupsWithout("prune withdraws a failed draft", withMishaps,
		repositoryDir+"pending.go", "!p.marked || p.failed ||", "!p.marked ||"),
	backupsWithout("prune deletes a damaged record of an end with its segments", withLosses,
		repositoryDir+"ends.go", "err != nil || len(damage) == 0", "true"),
	backupsWithout("a running draft keeps writing its pulse", withMishaps,
		repositoryDir+"draft.go", "pause = pulseEvery", "pause = 100 * draftLife"),
	backupsWithout("a full backup displaces an earlier draft", withMishaps,
		repositoryDir+"bases.go", "s.marker == incrementalMarker", "false"),
	backupsWithout("a later draft builds on nothing that a full one replaces", withMishaps,
		repositoryDir+"bases.go", "s.marker == fullMarker", "false"),
	backupsWithout("a base is of the present history", withMishaps,
		repositoryDir+"bases.go", " || log.Compare(positionOf(b.At)) != logpos.Contained", ""),
	backupsWithout("a restore passes over a snapshot of a lost history", withMishaps,
		repositoryDir+"point.go", "err != nil || i == 0", "true"),
	backupsWithout("a restore notices that the newest segments are lost", withMishaps,
		repositoryDir+"point.go", "ends[n-1].Compare(c.reach) > 0", "false"),
	backupsWithout("a restore notices that the record of the end is lost", withLosses,
		repositoryDir+"point.go", "p.Format >= format.Fourth", "false"),
	backupsWithout("verify notices that the record of the end is lost", withLosses,
		repositoryDir+"verify.go", "err = v.checkEndIsRecorded(ctx)", ""),
	backupsWithout("verify notices that a manifest is lost", withLosses,
		repositoryDir+"draft.go", "d.repository.putReceipt(ctx, m.Snapshot)", "error(nil)"),
	backupsWithout("each era has its own record of its end", withLosses,
		repositoryDir+"ends.go", "if era == 0 {", "if true {"),
	backupsWithout("a cold object is not built on", withMishaps,
		repositoryDir+"part.go", "else if o.Cold {", "else if false {"),
	backupsWithout("damage to an object's key is called damage", withMishaps,
		repositoryDir+"part.go", "errors.Is(err, errWrongKey)", "false"),
	backupsWithout("a share that is gone is no empty directory", withLosses,
		repositoryDir+"repository.go", "objstore.Anchored(bucket, ownerName)", "bucket"),
	backupsWithout("a proxy's page is no listing", overS3,
		objstoreDir+"s3answers.go", ` && root == "ListBucketResult" && document.IsTruncated != nil`, ""),
	backupsWithout("a proxy's page is no finished upload", overS3,
		objstoreDir+"s3answers.go", " && len(bytes.TrimSpace(body)) == 0", ""),
	backupsWithout("a proxy's 404 is no missing object", overS3,
		objstoreDir+"s3answers.go", `root == "Error" && document.Code != ""`, "true"),
	backupsWithout("a request that stands still is ended", overS3,
		objstoreDir+"s3stalls.go", "limit := StallLimit +", "limit := 1000*StallLimit +"),
	backupsWithout("a failed attempt reads no more of its upload", overS3,
		objstoreDir+"s3stalls.go", "watchedBody{upload,", "watchedBody{request.Body,"),
	backupsWithout("a damaged upload counts as an outage", overS3,
		objstoreDir+"s3.go", " || slices.Contains(passingCodes, answer.Code)", ""),
	backupsWithout("a listing must be in order", overS3,
		objstoreDir+"s3.go", "o.Key <= last ||", "o.Key == last ||"),
	backupsWithout("a listing shows cold objects", overS3,
		objstoreDir+"s3.go", `o.StorageClass == "GLACIER" || `, ""),
	backupsWithout("prune says that a bucket keeps versions", overS3,
		objstoreDir+"s3.go", `info.VersionID != ""`, `info.VersionID != "" && false`),
}

var archiverRules = []mutant{
	backupsWithout("a log makes no repository", plainRun,
		archiverDir+"survey.go", "backuprepo.Attach(", "backuprepo.Create("),
	backupsWithout("an upload may take over 20 s", plainRun,
		archiverDir+"archiver.go", "wrote, err := a.survey", "ctx, cancel := context.WithTimeout(ctx, requestTimeout); defer cancel(); wrote, err := a.survey"),
	backupsWithout("a log waits for one that has the entries", plainRun,
		archiverDir+"archiver.go", "a.AnotherLogHas(ctx, era, covered+1)", "false"),
	backupsWithout("a large entry after an election is archived", plainRun,
		archiverDir+"archiver.go", "!slices.ContainsFunc(entries, hasData)", "len(entries) == 0"),
	backupsWithout("the archive does not pass a snapshot of a lost history", plainRun,
		archiverDir+"archiver.go", "after, fresh = at.Index+1, true", ""),
	backupsWithout("a small log goes on from a new snapshot at once", plainRun,
		archiverDir+"archiver.go", "covered >= a.Log.Base().Index", "false"),
	backupsWithout("a log fills a gap", plainRun,
		archiverDir+"archiver.go", "a.fillGaps(ctx)", ""),
	backupsWithout("a log fills no gap between two histories", plainRun,
		archiverDir+"gaps.go", "; !own {", "; !own && false {"),
	backupsWithout("a snapshot follows a gap", plainRun,
		archiverDir+"archiver.go", "a.snapshotAfterGaps(ctx)", ""),
	backupsWithout("a log reports an unfinished change of keys", withKeys,
		archiverDir+"archiver.go", "case s.keysDiffer():", "case false:"),
	backupsWithout("a log with retired keys fills no gap", withKeys,
		archiverDir+"archiver.go", " && !a.survey.keysDiffer()", ""),
	backupsWithout("a log that starts over fills a gap from its old entries", withKeys,
		archiverDir+"gaps.go", "dropped != nil", "false"),
	backupsWithout("a fill ends with its gap", withKeys,
		archiverDir+"gaps.go", "run.Entries = run.Entries[:i+1]", ""),
	backupsWithout("a log keeps a gap's entries until it has filled it", withKeys,
		archiverDir+"gaps.go", `!nonVoter && a.Status().Error != ""`, "true"),
}

var backupCommandRules = []mutant{
	backupsWithout("no snapshot is taken while a log has other keys", plainRun,
		backupDir+"archivers.go", "b.Keys != s.repository.Keys()", "false"),
	backupsWithout("the keys do not change while a voter is silent", plainRun,
		backupDir+"archivers.go", "len(silent) == 0", "true"),
	backupsWithout("no second repository is made", plainRun,
		backupDir+"archivers.go", "hasSeenRepository(archivers[log], bucket)", "false"),
	backupsWithout("another endpoint is a new location", plainRun,
		backupDir+"archivers.go", `b.Endpoint == "" ||`, "true ||"),
	backupsWithout("a backup that a full one displaces begins anew", plainRun,
		backupDir+"snapshot.go", "drafts < maxDrafts", "drafts < 0"),
	backupsWithout("a site that cannot use the repository is passed over", plainRun,
		backupDir+"snapshot.go", "needsOperator(err) && ctx.Err() == nil", "false"),
}

var credentialRules = []mutant{
	backupsWithout("valid credentials outlast a failed renewal", withARole,
		objstoreDir+"s3credentials.go", "case left > 0:", "case false:"),
	backupsWithout("a failed renewal is an outage", withARole,
		objstoreDir+"s3credentials.go", "case p.hasRole:", "case false:"),
}

func TestTheSeededTestsOfBackupsMissEachRule(t *testing.T) {
	if testing.Short() {
		t.Skip("the mutated binary has no race detector")
	}
	for _, seeded := range []struct {
		dir, test string
		rules     []mutant
	}{
		{repositoryDir, "TestWhatIsListedAsRestorableIsRestoredExactly", repositoryRules},
		{archiverDir, "TestTheArchiveHasOnlyTheGapsThatNoLogCouldAvoid", archiverRules},
		{backupDir, "TestASnapshotIsTakenOnlyWhereTheArchiveCanFollowIt", backupCommandRules},
		{objstoreDir, "TestEveryCallEndsWithTheTruthOrAnOutage", credentialRules},
	} {
		t.Run(seeded.test, func(t *testing.T) {
			t.Parallel()
			binary := buildMutants(t, "../"+seeded.dir, seeded.rules)
			for _, m := range seeded.rules {
				t.Run(m.rule, func(t *testing.T) {
					t.Parallel()
					expectASeedToFail(t, binary, seeded.test, m)
				})
			}
		})
	}
}

// expectASeedToFail tries one seed at a time, since the first or second usually does.
func expectASeedToFail(t *testing.T, binary, test string, m mutant) {
	for seed := range backupSeeds {
		cmd := exec.Command(binary, "-test.timeout=10m", fmt.Sprintf("-test.run=%s/^seed_%d%s$", test, seed, m.want))
		cmd.Env = append(os.Environ(), mutantVariable+"="+m.rule)
		if out, _ := cmd.CombinedOutput(); strings.Contains(string(out), "--- FAIL: "+test) {
			t.Logf("%.500s", out)
			return
		}
	}
	t.Errorf("no seed of %s notices", test)
}
