package ui

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/volumes/anomaly/anomalytest"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots to this directory")

// browserPage is the page of a cluster in headless Chromium.
type browserPage struct {
	t      *testing.T
	ctx    context.Context
	server *httptest.Server
}

func openPage(t *testing.T, clusters ...Cluster) browserPage {
	t.Parallel()
	// The defaults disable background networking, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(testenv.RequireProgram(t, "chromium")),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	handler, path := NewHandler(clusters...)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	page := browserPage{t, ctx, server}
	page.runActions(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(server.URL+path))
	return page
}

func (p browserPage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p browserPage) waitForText(selector, expected string) {
	p.t.Helper()
	expression := fmt.Sprintf(`document.querySelector(%q)?.textContent.replaceAll("\u00a0", " ").includes(%q)`, selector, expected)
	_, err := chromedp.Run(p.ctx, chromedp.Poll[bool](expression))
	require.NoError(p.t, err, "%s does not contain %q", selector, expected)
}

func (p browserPage) evaluateText(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Poll[string](expression))
	require.NoError(p.t, err, expression)
	return text
}

// getText waits for elements that match selector, and returns their joined text.
func (p browserPage) getText(selector string) string {
	p.t.Helper()
	return p.evaluateText(fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.textContent).join(" ")`, selector))
}

func (p browserPage) saveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.MkdirAll(*screenshotDirectory, 0o755))
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
}

func TestPageListsClusterAndKeepsUserTextLiteral(t *testing.T) {
	cluster := newFakeCluster()
	page := openPage(t, cluster)
	page.waitForText("#health.success", "healthy")
	page.waitForText("#nodes", "2.0 TiB of 8.0 TiB")
	page.waitForText("#moves", "62%")
	page.waitForText("#volume-count", "1–12 of 12,000")
	page.runActions(chromedp.Click("#next-page"))
	page.waitForText("#volumes a", "orders-00012")
	page.runActions(chromedp.SendKeys("#filter", "team=shop 11999"))
	page.waitForText("#volume-count", "1–1 of 1")
	page.waitForText("#volumes", markup)
	page.runActions(chromedp.Click("#volumes a"))
	page.waitForText("#events", markup)
	page.waitForText(".finding code", "restore orders-11999")

	cluster.isUnreachable.Store(true)
	page.waitForText("#health", "unreachable")
	page.waitForText("#status-error", markup)
	page.runActions(chromedp.EmulateViewport(600, 900))
	page.saveScreenshot("narrow")
}

func TestTimelineZooms(t *testing.T) {
	page := openPage(t, newFakeCluster(), &fakeCluster{name: "west"})
	page.runActions(chromedp.Click("#volumes tr:nth-child(4) a"))
	page.waitForText("#timeline-range", "1 h per bar")
	page.waitForText(".finding.possible-encryption code", "--to 2026-03-08T02:12:34.")
	page.saveScreenshot("overview")
	page.runActions(chromedp.Click(".finding button"))
	page.waitForText("#timeline-range", "2026-03-07 23:32")
	page.saveScreenshot("finding")
	page.runActions(chromedp.DragAndDropXY(480, 300, 500, 300))
	page.waitForText("#timeline-range", "· 5 s per bar")
	page.runActions(chromedp.DragAndDropXY(800, 300, 450, 300))
	page.waitForText("#timeline-range", "· 1 s per bar")
	page.saveScreenshot("seconds")
	page.runActions(chromedp.Click("#zoom-out"))
	page.waitForText("#timeline-range", "· 2 s per bar")
	page.runActions(chromedp.Click(`[data-seconds="60"]`))
	page.waitForText("#history-error", "the range is empty")
	page.runActions(chromedp.Click("#zoom-all"))
	page.waitForText("#timeline-range", "1 h per bar")
}

func TestFindingIsIndependentOfZoom(t *testing.T) {
	cluster := &fakeCluster{name: "east"}
	cluster.Loads = []anomalytest.Load{
		{Offset: attackOffset - 14*time.Second, Duration: 14 * time.Second, BytesPerSecond: 50_000},
		{Offset: attackOffset, Duration: time.Minute, BytesPerSecond: 500_000, IncompressibleShare: 1, OverwrittenShare: 1},
	}
	page := openPage(t, cluster)
	page.runActions(chromedp.Click("#volumes tr:nth-child(2) a"))
	expected := page.getText(".finding")
	for _, offset := range []time.Duration{attackOffset, attackOffset + 30*time.Second, time.Hour} {
		from := anomalytest.EarliestTime.Add(offset)
		page.evaluateText(fmt.Sprintf(`location.hash = "volume=orders-00000&from=%d&to=%d"`, from.UnixMilli(), from.UnixMilli()+1000))
		page.waitForText("#timeline-range", from.Format(time.DateTime)+" to")
		require.Equal(t, expected, page.getText(".finding"))
	}
}

func TestCopyButtonCopiesRestoreCommand(t *testing.T) {
	page := openPage(t, newFakeCluster())
	page.runActions(chromedp.Click("#volumes tr:nth-child(2) a"), chromedp.Click(".command:nth-of-type(2) button"))
	page.waitForText(".command button", "Copied")
	page.runActions(chromedp.Focus("#filter"), chromedp.KeyEvent("v", chromedp.KeyModifiers(chromedp.ModifierCtrl)))
	require.Contains(t, page.evaluateText(`document.querySelector("#filter").value`), page.getText(".command:nth-of-type(2) code"))
}

func TestOpenTimelineShowsLaterRestoreAndMove(t *testing.T) {
	cluster := newFakeCluster()
	page := openPage(t, cluster)
	page.runActions(chromedp.Click("#volumes tr:nth-child(2) a"))
	page.waitForText(".finding", "--force")
	cluster.addEvents(
		&varvev1.HistoryEvent{Time: anomalytest.NewTimestamp(145*time.Hour - time.Second), Kind: "detach"},
		anomalytest.NewRestoreEvent(145*time.Hour, attackOffset-time.Second),
		&varvev1.HistoryEvent{Time: anomalytest.NewTimestamp(162*time.Hour - time.Second), Kind: "detach"},
		&varvev1.HistoryEvent{Time: anomalytest.NewTimestamp(162 * time.Hour), Kind: "move"})
	page.waitForText(".finding", "already restored")
	require.NotContains(t, page.getText(".finding"), "--force")
	page.waitForText("#events", "move")
	require.Equal(t, "restore move snapshot attach", page.getText(".event-label"))
	page.saveScreenshot("restored")
}

func TestPageShowsOutageAndRecovers(t *testing.T) {
	cluster := newFakeCluster()
	page := openPage(t, cluster)
	page.runActions(chromedp.Click("#volumes tr:nth-child(2) a"))
	page.waitForText("#nodes .success", "up")
	page.waitForText("#totals", "Largest standby lag6.5 s")
	cluster.isUnreachable.Store(true)
	page.waitForText("#health", "unreachable")
	page.waitForText("#history-error", markup)
	require.NotContains(t, page.getText("#nodes, #totals"), "up")

	cluster.hasDownNode.Store(true)
	cluster.isUnreachable.Store(false)
	page.waitForText("#history-error:empty + #timeline-content:not([hidden])", "--force")
	page.waitForText("#nodes tr:has(.danger)", "2,400")
}

func TestPageShowsEveryCluster(t *testing.T) {
	west := newFakeCluster()
	west.name = "west"
	west.hasDownNode.Store(true)
	west.lacksCatalog.Store(true)
	page := openPage(t, newFakeCluster(), west)
	page.waitForText("#clusters", "west not healthy")
	page.runActions(chromedp.Navigate(page.evaluateText(`document.querySelector("#clusters a").href`) + "#volume=orders"))
	page.waitForText("#clusters", "east healthy")
	page.waitForText("#nodes tr:has(.danger)", "unknown")
	page.waitForText(".finding", "--cluster west")
}

func TestMoveKeepsItsOutcome(t *testing.T) {
	cluster := newFakeCluster()
	page := openPage(t, cluster)
	page.waitForText("#moves", "hydrating")
	cluster.isMoveAborted.Store(true)
	page.waitForText("#moves .danger", "aborted")
	page.waitForText("#moves", "no space")
}

func TestVolumesAreFilteredBySelectorAndSortedByUsage(t *testing.T) {
	page := openPage(t, newFakeCluster())
	for field, expected := range map[string]string{"live_bytes": "136 GiB", "history_bytes": "508 GiB", "written_bytes_per_second": "15 MiB/s"} {
		page.runActions(chromedp.Click(fmt.Sprintf("[data-sort=%q]", field)))
		page.waitForText("#volumes tr:nth-child(2)", expected)
	}
	page.runActions(chromedp.SendKeys("#filter", "env=prod"))
	page.waitForText("#volume-count", "of 4,000")
	page.runActions(chromedp.SendKeys("#filter", ", team!=shop"))
	page.waitForText("#volumes", "No matching volumes")
	page.runActions(chromedp.SendKeys("#filter", ",="))
	page.waitForText("#volumes-error", "invalid label")
}

func TestEndOfTheServerSaysNothingAboutTheClusters(t *testing.T) {
	west := newFakeCluster()
	west.name = "west"
	page := openPage(t, newFakeCluster(), west)
	page.waitForText("#clusters", "west healthy")
	page.server.Close()
	page.waitForText("#health", "unknown")
	page.waitForText("#clusters", "west unknown")
	page.waitForText("#status-error", "varve ui has ended")
	page.saveScreenshot("ended")
}

func TestEncryptionMarksTheClusterAndTheVolume(t *testing.T) {
	cluster := newFakeCluster()
	cluster.isAttacked.Store(true)
	page := openPage(t, cluster)
	page.waitForText("#health.danger", "possible encryption")
	page.waitForText("#volumes tr:nth-child(2)", "orders-07000 possible encryption")

	cluster.mutex.Lock() // It blocks the history.
	unlock := sync.OnceFunc(cluster.mutex.Unlock)
	defer unlock()
	page.runActions(chromedp.Click("#volumes tr:nth-child(2) a"))
	page.waitForText("#timeline-loading:not([hidden])", "Loading")
	page.saveScreenshot("loading")
	unlock()
	page.waitForText("#timeline-loading[hidden]", "Loading")
	page.runActions(chromedp.SendKeys("#filter", "prod-test"))
	page.waitForText("#volume-count", "of 8,000")
}

func TestMovedVolumeLinksToItsCluster(t *testing.T) {
	west := newFakeCluster()
	west.name = "west"
	page := openPage(t, newFakeCluster(), west)
	page.evaluateText(`location.hash = "volume=search"`)
	page.waitForText("#departure", "moved to cluster west")
	page.saveScreenshot("moved")
	page.runActions(chromedp.Navigate(page.evaluateText(`document.querySelector("#departure a").href`)))
	page.waitForText(".finding", "restore search --cluster west")
}
