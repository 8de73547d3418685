// The shapes of the API's JSON bodies that the UI reads, and of the UI's own values.

type Signal = "metrics" | "traces" | "logs";
type JSONValue = string | number | boolean | null | JSONValue[] | { [key: string]: JSONValue };
type RecordRow = Record<string, JSONValue>;
type Child = Node | string | null | undefined | false | Child[];
type ViewParameters = Record<string, string | undefined>;
type TimeWindow = { start: string; end: string };

interface RequestOptions { method?: string; body?: object; key?: string; tenant?: string; outlivesView?: boolean; keepalive?: boolean }
interface Session { has_provider: boolean; user?: string; tenants?: string[]; tenant: string; errors: Record<string, string> }
interface Filter { field: string; op: string; value?: JSONValue }
interface Difference {
  filter: Filter[]; aliases?: Filter[];
  selection_count: number; baseline_count: number; selection_share: number; baseline_share: number;
}
interface Comparison { selection: { count: number }; baseline: { count: number }; differences: Difference[] }
interface Aggregate { op: string; field?: string; q?: number; filter?: Filter[] }
interface Query extends TimeWindow {
  snapshot?: string;
  signal: Signal;
  filter?: Filter[];
  group_by?: string[];
  step?: string;
  aggregates?: Aggregate[];
  order?: string;
  limit?: number;
  cursor?: string;
}
interface AggregateRow { time?: string; group?: RecordRow; values: (number | string | null)[] }
interface QueryResult<Row> { snapshot: string; rows: Row[]; next_cursor: string }

interface ServiceSeries {
  service: string; symptoms: { kind: string; onset: string }[]; late_since?: string;
  requests: number[]; errors: number[]; mean_latency_ms: number[]; logs: number[]; error_logs: number[];
}
interface Overview {
  snapshot: string; sealed_at: string; expired?: string;
  start: string; step_seconds: number; services: ServiceSeries[]; service_count: number; unhealthy_count: number;
}

interface Usage {
  sampled: boolean;
  services: { service: string; bytes: number; metrics_bytes: number; traces_bytes: number; logs_bytes: number }[];
}

interface Gap {
  service: string; signal: Signal; complete: boolean; status?: string; covered_through: string;
  lagging_sources: string[] | null; lag_seconds: number;
}
interface Evidence { signal: Signal; summary: string; query: Query; rows: RecordRow[] | AggregateRow[] }
interface Figure {
  signal: Signal; name: string; unit: string; baseline: number; current: number; baseline_unknown?: boolean;
}
interface ReportEvent { time: string; service: string; summary: string }
interface Cause {
  rank: number; service: string; kind: string; attributes: RecordRow | null; onset: string; score: number;
  summary: string; path: string[] | null; figures: Figure[] | null; evidence: Evidence[] | null;
  already_present?: boolean; detail?: string; example_trace_id?: string; events?: ReportEvent[];
  probability?: number; alternatives?: Alternative[]; chain?: ChainLink[]; triggers?: Change[];
}
/** Only a trigger has a probability. */
interface Change {
  time: string; end: string; services: string[]; summary: string; records: { text: string }[]; probability?: number;
}
interface ChainLink { role: string; service: string; time?: string; summary: string; evidence: number[] }
interface Alternative { service: string; kind: string; probability: number; summary: string; distinction: string }
interface Investigation {
  id: string; snapshot: string; service?: string; current: TimeWindow; baseline: TimeWindow; verdict: string;
  summary: string; coverage: Gap[] | null; causes: Cause[] | null; gaps: string[] | null; observations?: ReportEvent[];
  symptoms?: { service: string; kind: string; summary: string; ongoing: boolean; cause_rank: number }[];
  ruled_out: { service: string; kind: string; attributes?: RecordRow; reason: string }[] | null;
}
interface InvestigationEntry {
  id: string; created_at: string; service?: string; current: TimeWindow; verdict: string; summary: string;
}

interface OriginPage {
  counts: Record<string, number>; next_cursor: string;
  origins: {
    service: string; instance: string; host: string; signal: Signal; state: string; watermark_kind: string;
    delay_seconds: number; covered_through?: string | null;
  }[];
}
interface SnapshotPage {
  snapshots: { id: string; tenant: string; sealed_at: string; expires_at: string }[]; next_cursor: string;
}
interface Problem { severity: string; message: string; action: string }
interface ClusterStatus {
  epoch: number; sealed_at: string; pinned_only_bytes: number; snapshots: number; under_replicated: number;
  object_store?: { versioning: string; awaiting_upload: { bytes: number; files: number } };
  health: { safe: boolean; readable: boolean; writable: boolean; problems: Problem[] };
  awaited_nodes?: { name: string; blocks_catalog: boolean; blocked_shards: number[] | null }[];
  tiers: Record<string, { bytes: number; files: number }>;
  nodes: {
    name: string; up: boolean; draining: boolean; zone: string; roles: string[]; replicas: number; leaders: number;
    part_copies: number; disk_used_bytes: number; disk_capacity_bytes: number; disk_pressure: boolean;
    degraded?: string;
    drain_blockers?: string[];
  }[];
  shards: { id: number; leader: string; voters: string[]; cut: number; flushed_index: number; reported_at: string }[];
}

/** Times in charts are Unix milliseconds. */
type Point = [time: number, value: number | null];
interface Measure {
  title: string; unit: string; signal: Signal; symptomKind?: string; minAxisValue?: number;
  getTerms: (series: ServiceSeries, index: number, stepSeconds: number) => [dividend: number, divisor: number];
}
/** How charts split records. isCounter overrides the type of a metric, which remote write can omit. */
interface Breakdown { fields: string[]; causeValue?: string; isCounter?: boolean }
/** step is in seconds, and times has the start of each whole step. */
interface RuleAlert {
  labels: Record<string, string>;
  annotations: Record<string, string>;
  state: string;
  activeAt: string;
  value: string;
  waitingFor?: string[];
}
interface Rule {
  type: string;
  name: string;
  query: string;
  labels: Record<string, string>;
  health: string;
  lastError?: string;
  lastEvaluation: string;
  state?: string;
  alerts?: RuleAlert[];
}
interface IncidentSummary {
  id: number;
  title: string;
  status: string;
  created_at: string;
  likely_cause?: string;
  confirmed_cause?: string;
}
interface IncidentAlert {
  name: string; service?: string; labels: string; summary?: string; starts_at: string; ends_at?: string; cause?: string;
}
interface IncidentFindings {
  report: string; snapshot: string; summary: string; probability?: number; detail?: string; other_causes?: string[];
  impact?: string[]; gaps?: string[]; current: TimeWindow; held_until?: string; cause_service?: string;
}
interface Incident extends IncidentSummary {
  alerts: IncidentAlert[];
  earlier_alerts?: IncidentAlert[];
  reports: { id: string; added_at: string; service?: string; verdict: string }[];
  findings?: IncidentFindings;
  other_findings?: IncidentFindings[];
  timeline: { time: string; kind: string; author?: string; text: string }[];
  held_snapshot?: string;
  held_until?: string;
}
interface RuleGroup { file: string; name: string; interval: number; incomplete?: boolean; rules: Rule[] }

interface Step { time: number; middle: number; seconds: number }
interface RecentOverview { overview: Overview; window: TimeWindow }
interface StepRows { rows: AggregateRow[]; step: number; times: number[] }
interface GroupSeries { label: string; values: string[]; points: Point[] }
interface Panel { title: string; unit: string; groups: GroupSeries[] }
interface ChartSeries { label: string; style: string; points: Point[] }
interface ChartOptions {
  title: string;
  figure?: string;
  unit: string;
  start: number;
  end: number;
  series: ChartSeries[];
  /** The value axis reaches at least this, so that noise stays low. */
  minAxisValue?: number;
  uncoveredFrom?: number;
  onset?: number;
  changes?: Promise<Change[] | null>;
  onSelect?: (window: TimeWindow, filters: Filter[]) => void;
}
