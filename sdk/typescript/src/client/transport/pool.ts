import type { Deadline } from "../deadline.js";
import { Call } from "./call.js";
import type { PoolRequest } from "./request.js";
import { HealthTable, MAX_BUDGET } from "./table.js";

/** Runs the calls of one client. */
export class EndpointPool extends HealthTable {
  /** Resolves to the first verified answer, or rejects with the most informative failure. */
  call<T>(request: PoolRequest<T>, deadline: Deadline): Promise<T> {
    this.budget = Math.min(this.budget + 1, MAX_BUDGET);
    return new Call(this, request, deadline).run();
  }
}
