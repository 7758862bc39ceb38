//! Every timer of shore.

use std::time::Duration;

use driftnet_base::{millis, seconds};
use driftnet_node::HEARTBEAT;

// Reports.

/// A boat that is silent for longer than this has missed a heartbeat.
pub(crate) const LATELY: Duration = seconds(HEARTBEAT.as_secs() * 3 / 2);
/// A boat that is silent for this long counts as never heard. Routine reports wait while a release moves, so a shorter
/// silence may be harmless.
pub(crate) const REPORT_EXPIRY: Duration = seconds(3600);
/// Every change of version leaves a boat's model unconfirmed for a moment. After this long, the boat counts as having
/// no model.
pub(crate) const NO_MODEL_AFTER: Duration = seconds(300);
/// A report that comes this long after a poll was due is no answer to that poll, so the boat has been away.
pub(crate) const POLL_ANSWER_TIMEOUT: Duration = seconds(90);
/// How long after a rollback shore asks the boats that have not answered it. By then the other shores and most boats have it.
pub(crate) const REVERT_QUESTION_DELAY: Duration = seconds(5);
/// How long a boat that has restarted is polled, which covers a few lists. After that, its routine reports show whether
/// it has a clone.
pub(crate) const RESTART_POLL_TIME: Duration = seconds(60);
/// Reports that are written together can take a serial number this far past the seconds since the boat's start.
pub(crate) const SERIAL_LEAD: Duration = seconds(5);
/// How often shore's map of the fleet is made anew for the transfer.
pub(crate) const MAP_INTERVAL: Duration = seconds(5);

// Missing-report lists.

/// The least time between lists, unless a stage or a hold has come. Each list costs a neighbourhood about 40 ms of air.
pub(crate) const MIN_LIST_INTERVAL: Duration = seconds(10);
/// A boat floods its report once for each list, so shore signs a list even with no news. That interval starts here, and
/// doubles.
pub(crate) const LIST_REPEAT_INTERVAL: Duration = seconds(60);
/// The longest time between lists while a verdict waits for some boat. A boat that has restarted takes its clock from
/// the lists.
pub(crate) const VERDICT_LIST_INTERVAL: Duration = seconds(30);
/// The least time between the questions that replace lists at a shore without the rollout key.
pub(crate) const MIN_QUESTION_INTERVAL: Duration = seconds(10);
/// How often a shore that stands by signs a list, which the leading shore answers with one of its own.
pub(crate) const STANDBY_LIST_INTERVAL: Duration = seconds(30);
/// Another shore is forgotten after this long without a list, which allows for several lost exchanges in a row.
pub(crate) const SECOND_SHORE_TIMEOUT: Duration = seconds(120);
/// How long a boat has to send its log, before another boat may take its place.
pub(crate) const LOG_FETCH_TIMEOUT: Duration = seconds(60);
/// The least time between two audit entries about logs that have arrived.
pub(crate) const GOT_LOGS_INTERVAL: Duration = seconds(60);

// Holds and holdbacks.

/// How often shore saves what it has counted of them. A crash makes each last longer by this at most.
pub(crate) const COUNTDOWN_SAVE_INTERVAL: Duration = seconds(10);
/// The same once all are over, when the counts only say how long ago that was.
pub(crate) const SPENT_COUNTDOWN_SAVE_INTERVAL: Duration = seconds(600);
/// How often shore signs a new edition of an order about the air. A boat can miss four before its lease of all the air lapses.
pub(crate) const AIR_ORDER_RENEWAL: Duration = seconds(120);

// Rollouts.

/// How often shore judges the staged versions.
pub(crate) const JUDGE_INTERVAL: Duration = seconds(1);
/// A verdict's alert must last this long before it wakes anyone. In that time every watched boat reports again.
pub(crate) const ALERT_DELAY: Duration = seconds(60);
/// Shore goes on judging a stage that has passed, so chance alone raises a doubt now and then. Such a doubt must
/// outlast the five minutes of measurements that it began with.
pub(crate) const LATE_ALERT_DELAY: Duration = seconds(300);
/// An alert from before a restart stands this long, by when the verdict has noticed again which boats are missing.
pub(crate) const INHERITED_ALERT_TIMEOUT: Duration = seconds(2 * LATELY.as_secs());
/// How long the verdict must ask for more boats before they are drawn. The first reports of a wave may leave a doubt
/// that the last ones settle, and a draw cannot be taken back.
pub(crate) const EXTRA_DRAW_DELAY: Duration = Duration::from_secs(10);
/// How long shore waits after the disk has refused a stage.
pub(crate) const STAGE_RETRY_INTERVAL: Duration = seconds(10);
/// How long a needed version must be missing before shore alerts. A new shore needs this time to hear from the boats.
pub(crate) const BYTES_LOST_AFTER: Duration = seconds(300);

// Orders and the disk.

/// How long an order to stage waits for shore to compare records with a boat, or for a disk that hangs.
pub(crate) const STAGE_ORDER_TIMEOUT: Duration = seconds(30);
/// How long judging, and so a recall, waits for the disk.
pub(crate) const DISK_TIMEOUT: Duration = seconds(2);
/// The least time between two audit entries about one thing, so that a wavering boat cannot fill the disk.
pub(crate) const MIN_AUDIT_INTERVAL: Duration = seconds(5);
/// The least time between such entries once many are held in memory because the disk takes none.
pub(crate) const UNSAVED_AUDIT_INTERVAL: Duration = seconds(600);
/// How long shore waits after the disk has refused a volume of the audit log.
pub(crate) const ARCHIVE_RETRY_INTERVAL: Duration = seconds(60);

// After a start.

/// How long shore listens to the first boat before it trusts its own records.
pub(crate) const FIRST_BOAT_DELAY: Duration = seconds(2);
/// How long boats that only claim to have more records can hold shore up.
pub(crate) const CLAIMED_RECORDS_TIMEOUT: Duration = seconds(120);
/// How long a rollout waits for a second place that has not answered, before shore pauses it.
pub(crate) const SECOND_PLACE_TIMEOUT: Duration = seconds(30);
/// How long an order waits for the boats to answer shore's roll call.
pub const WITNESS_TIMEOUT: Duration = seconds(60);
/// A new rollout key waits this long for them: time to meet the boats, and for those that cannot answer to report.
pub(crate) const ROTATION_WITNESS_TIMEOUT: Duration = seconds(20);
/// When a token's rollback has waited this long for them, its caller is told that it is kept. A command gives up after 15 s.
pub(crate) const KEPT_ROLLBACK_ANSWER_DELAY: Duration = seconds(10);
/// Boats that shore hears, and that leave its roll call unanswered for this long, run a program that knows no checkpoints.
pub(crate) const ECHO_TIMEOUT: Duration = seconds(8);
/// How long after a roll call its answer is good for a stage, which may wait for the signer in between.
pub(crate) const ECHO_LIFETIME: Duration = seconds(20);

// A rollout key that is kept outside shore.

/// How often the signer is tried, so that a failure is noticed before a recall needs it.
pub(crate) const SIGNER_CHECK_INTERVAL: Duration = seconds(3600);
/// The wait before the signer is asked again for a signature that it failed to give.
pub(crate) const SIGNER_RETRY_INTERVAL: Duration = seconds(5);
/// While the signer fails, the wait between checks grows to this.
pub(crate) const MAX_SIGNER_BACKOFF: Duration = seconds(30);
/// A signature that nothing has used within this time is forgotten, so that no stage goes out with an old date.
pub(crate) const SIGNATURE_EXPIRY: Duration = seconds(20);

// The backhaul.

/// How often a station sends each peer a hello.
pub(crate) const HELLO_INTERVAL: Duration = seconds(1);
/// A driver ends a connection on which nothing has arrived for this long.
pub const SILENCE_LIMIT: Duration = seconds(8);
/// How often a station sends each peer its route adverts, while it takes part in a search for a model.
pub(crate) const ADVERT_INTERVAL: Duration = seconds(4);
/// In the long run, a shore passes on one report of a gateway's in this time. No radio brings a gateway more.
pub(crate) const GATEWAY_REPORT_INTERVAL: Duration = millis(2);
/// How much of that time a gateway can save up, since one that has been away hands over all that it has kept.
pub(crate) const GATEWAY_REPORT_BURST: Duration = seconds(10);
/// A peer that is asked for chunks, and sends no piece or record for this long, is not asked for as long again. A disk
/// that fails to save a chunk gets the same pause.
pub(crate) const CHUNK_TIMEOUT: Duration = seconds(10);

// Several shores.

/// The lead lapses this long after the last request that asked for it.
pub const LEASE: Duration = seconds(8);
/// A shore that has not asked for the lead for this long has lost it, and another has had time to take it.
pub(crate) const HANDOVER_TIME: Duration = seconds(LEASE.as_secs() + 3);
/// A shore that has no link to another offers them the lead after this long, and then again at this interval.
pub(crate) const FIRST_OFFER_DELAY: Duration = seconds(20);
pub(crate) const OFFER_INTERVAL: Duration = seconds(600);
/// How long the loss of a connection to a shore counts against that shore.
pub(crate) const DROP_MEMORY: Duration = seconds(120);
/// How long new shores wait for one that has the fleet's history, before they begin the shared log afresh.
pub(crate) const FOUNDING_DELAY: Duration = seconds(30);
/// A shore reads the shared log again at its first turn after this long. Shore has a turn at least once a second.
pub(crate) const LOG_READ_INTERVAL: Duration = millis(500);
/// How long an order waits for a majority. This lets etcd elect another leader, and a request to a member that hangs
/// time out twice. The refusal comes at shore's next turn, and must reach the caller within 12 seconds.
pub(crate) const MAJORITY_TIMEOUT: Duration = millis(10_500);
/// How long a question waits for a read of the shared log, before shore answers with what it has and marks that.
pub(crate) const QUESTION_TIMEOUT: Duration = seconds(2);
/// An order that has been sent to the log can no longer be refused, so shore waits this long to learn how it ended.
pub(crate) const COMMIT_TIMEOUT: Duration = seconds(30);
/// How long the confirmation of a rollback waits for the shared log to have it.
pub(crate) const ROLLBACK_SHARE_TIMEOUT: Duration = seconds(3);
/// Copying a release has failed once no other shore has gained a chunk for this long.
pub(crate) const COPY_STALL_TIMEOUT: Duration = seconds(30);
/// Copying a release has also failed after this long in all, which is before the command would give up.
pub(crate) const COPY_TIMEOUT: Duration = seconds(270);
/// How long the shore that took a record has to enter it in the log, before another shore does.
pub(crate) const STRAY_TIMEOUT: Duration = seconds(5);
/// How long shores do without a leader before one takes charge. This covers a start, and a reconnection.
pub(crate) const LEADER_TIMEOUT: Duration = seconds(5);
/// The least time between two new boot numbers, so that a backhaul which comes and goes cannot fill the air with
/// reports.
pub(crate) const MIN_BOOT_INTERVAL: Duration = seconds(60);
/// A shore or an etcd member can be restarted within this time without raising an alert.
pub(crate) const SHORE_ALERT_DELAY: Duration = seconds(30);
/// How often a shore asks the others for archived volumes that it lacks.
pub(crate) const ARCHIVE_SYNC_INTERVAL: Duration = seconds(10);
/// After the shared log has grown for this long with no lull, the shores leave one.
pub(crate) const LONGEST_RUSH: Duration = seconds(4);
/// In a lull no shore begins an order, so one that is far from etcd has time to read the log and then write to it.
pub(crate) const LULL: Duration = seconds(1);

// The history.

/// Receipts for the boats' journals bring a list forward to this long after the last.
pub(crate) const RECEIPT_LIST_INTERVAL: Duration = seconds(30);
/// The bounds on the time between two reports of a boat that the history keeps, while they say much the same.
pub(crate) const MIN_READING_INTERVAL: Duration = seconds(20);
pub(crate) const MAX_READING_INTERVAL: Duration = seconds(3600);
/// A report is not kept if the list that it names had been replaced for this long, since it may have lain in a relay.
pub(crate) const READING_DELAY: Duration = seconds(180);
/// A shore that has had no answer about a boat's history, or could not file it, asks again after this long.
pub(crate) const FETCH_RETRY: Duration = seconds(30);
/// Several shores compare one boat's chronicle this often, so a round of 900 boats takes half an hour.
pub(crate) const CHRONICLE_INTERVAL: Duration = seconds(2);
