// The tests of stock clients run on a cluster that e2e/clients_test.go starts and controls.

/** A new tenant, reached through a worker that isn't its writer. */
export interface Tenant {
  url: string;
  authToken: string;
  writerUrl: string;
  proxyToken: string;
  /** Kills the writer with SIGKILL, and starts it again. */
  killWriter(): Promise<void>;
  /** Stops the writer for long enough to lose its tenants. */
  pauseWriter(): Promise<void>;
  /** Moves it to a third worker, and then to its first writer. */
  moveAndBack(): Promise<void>;
  /** Makes its transactions concurrent. */
  makeConcurrent(): Promise<void>;
}

async function control(path: string): Promise<Response> {
  if (!process.env.PADDOCK_CONTROL) throw new Error("run these tests with: go test ./e2e -run TestStockClients");
  const response = await fetch(process.env.PADDOCK_CONTROL + path, { method: "POST" });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

export async function newTenant(): Promise<Tenant> {
  const tenant = (await (await control("/tenant")).json()) as Pick<Tenant, "url" | "authToken" | "writerUrl" | "proxyToken">;
  const order = (path: string) => async () => {
    await control(path);
  };
  return { ...tenant, killWriter: order("/kill"), pauseWriter: order("/pause"), moveAndBack: order("/move"), makeConcurrent: order("/concurrent") };
}

/** Stops the proxy with SIGTERM, and starts the next once it has ended. */
export const restartProxy = () => control("/restart");

export const socketUrl = (tenant: Tenant) => tenant.url.replace(/^http/, "ws");
