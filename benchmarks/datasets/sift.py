"""128-d uint8 SIFT descriptors of the photographs in Debian packages."""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import cv2
import numpy as np

from benchmarks.datasets.context import (
    BuildContext,
    DatasetError,
    create_process_pool,
    log_progress,
)
from benchmarks.datasets.debian_packages import PackageSource, fetch_source_files
from benchmarks.datasets.splits import Splits, split_pool

# The patterns select photographs and photographic textures. They exclude
# illustrations, gradients, masks and normal maps where the path identifies them.
PHOTOGRAPH_SOURCES = (
    PackageSource(
        "flightgear-data-base", r"/Textures/Terrain/(?!.*(mask|relief|overlay|grain))[^/]+\.png$"
    ),
    PackageSource(
        "enlightenment-data",
        r"/backgrounds/(?!Dunes|Flat-|Foggy|Paper|Squiggle|Sunset-Hills)[^/]+\.edj$",
    ),
    PackageSource("stellarium-data", r"/(nebulae/default|landscapes/[^/]+)/(?!.*fog)[^/]+\.png$"),
    PackageSource(
        "plasma-workspace-wallpapers",
        r"/(BytheWater|ColdRipple|ColorfulCups|DarkestHour|EveningGlow|FallenLeaf|Grey|Kite"
        r"|OneStandsOut|Path|summer_1am)/contents/images/2560x1600\.jpg$",
    ),
    PackageSource("mate-backgrounds", r"/nature/[^/]+\.jpg$"),
    PackageSource("lomiri-wallpapers-16.04", r"/backgrounds/(?!umang)[^/]+\.jpg$"),
    PackageSource("lomiri-wallpapers-20.04", r"/backgrounds/Kleiber[^/]+\.jpg$"),
    PackageSource("palapeli-data", r"/collection/[^/]+\.jpg$"),
    PackageSource("tuxpaint-stamps-default", r"/stamps/(?!.*(cartoon|symbols|mirror)).*\.png$"),
    PackageSource(
        "opencv-doc", r"/examples/(data|alphamat/input_images)/(?!left|right)[^/]+\.jpg$"
    ),
)
SIFT_DIMENSION = 128
SIFT_OCTAVE_LAYER_COUNT = 6
SIFT_CONTRAST_THRESHOLD = 0.003
MAX_DESCRIPTORS_PER_IMAGE = 250_000
MIN_IMAGE_SIDE = 200
MAX_TILE_SIDE = 1600
THUMBNAIL_SIDE = 64
NEAR_DUPLICATE_CORRELATION = 0.5


def configure_opencv() -> None:
    """Disable threads and CPU-specific code paths, whose rounding differs between processors."""
    cv2.setNumThreads(1)
    cv2.setUseOptimized(False)


def load_grayscale_image(path: Path) -> np.ndarray:
    """Decode path. For an .edj archive, decode its largest embedded JPEG stream."""
    data = path.read_bytes()
    if path.suffix == ".edj":
        offsets = [match.start() for match in re.finditer(b"\xff\xd8\xff\xe0", data)]
        streams = [data[start:end] for start, end in pairwise([*offsets, len(data)])]
        data = max(streams, key=len, default=data)
    image: np.ndarray | None = cv2.imdecode(np.frombuffer(data, np.uint8), cv2.IMREAD_GRAYSCALE)
    if image is None:
        raise DatasetError(f"cannot decode image {path}")
    return image


def compute_image_signature(path: Path) -> tuple[tuple[int, int], np.ndarray]:
    """Return the image shape and a unit-length, high-pass filtered thumbnail."""
    configure_opencv()
    image = load_grayscale_image(path)
    thumbnail = cv2.resize(
        image.astype(np.float32), (THUMBNAIL_SIDE, THUMBNAIL_SIDE), interpolation=cv2.INTER_AREA
    )
    signature = (thumbnail - cv2.GaussianBlur(thumbnail, (0, 0), 2.0)).ravel()
    return image.shape, signature / max(float(np.linalg.norm(signature)), 1e-6)


def select_distinct_images(paths: Sequence[Path], job_count: int) -> list[Path]:
    """Drop small images, and resized or recolored variants of a larger image."""
    with create_process_pool(job_count) as pool:
        shapes, signatures = zip(
            *pool.map(compute_image_signature, paths, chunksize=4), strict=True
        )
    signature_matrix = np.stack(signatures)
    correlations = np.abs(signature_matrix @ signature_matrix.T)
    selected_indices: list[int] = []
    for index in sorted(range(len(paths)), key=lambda index: -np.prod(shapes[index])):
        is_duplicate = (correlations[index, selected_indices] > NEAR_DUPLICATE_CORRELATION).any()
        if min(shapes[index]) >= MIN_IMAGE_SIDE and not is_duplicate:
            selected_indices.append(index)
    return [paths[index] for index in selected_indices]


def extract_descriptors(path: Path) -> np.ndarray:
    """Return up to MAX_DESCRIPTORS_PER_IMAGE descriptors with the highest detector response.

    The image is split into disjoint tiles to bound the scale-space memory.
    """
    configure_opencv()
    image = load_grayscale_image(path)
    detector = cv2.SIFT_create(
        nOctaveLayers=SIFT_OCTAVE_LAYER_COUNT, contrastThreshold=SIFT_CONTRAST_THRESHOLD
    )
    tile_row_count, tile_column_count = (-(-side // MAX_TILE_SIDE) for side in image.shape)
    descriptor_blocks = [np.empty((0, SIFT_DIMENSION), np.uint8)]
    responses: list[float] = []
    for tile_row in np.array_split(image, tile_row_count, axis=0):
        for tile in np.array_split(tile_row, tile_column_count, axis=1):
            keypoints, descriptors = detector.detectAndCompute(np.ascontiguousarray(tile), None)
            if keypoints:
                # OpenCV returns integers in [0, 255] stored as float32.
                descriptor_blocks.append(descriptors.astype(np.uint8))
                responses.extend(keypoint.response for keypoint in keypoints)
    order = np.argsort(-np.array(responses), kind="stable")
    return np.concatenate(descriptor_blocks)[order[:MAX_DESCRIPTORS_PER_IMAGE]]


def build_splits(context: BuildContext) -> Splits:
    """Return the SIFT descriptors of all distinct images in PHOTOGRAPH_SOURCES."""
    candidate_paths = fetch_source_files(PHOTOGRAPH_SOURCES, context)
    paths = select_distinct_images(candidate_paths, context.job_count)
    log_progress(f"selected {len(paths)} of {len(candidate_paths)} images")
    with create_process_pool(context.job_count) as pool:
        descriptor_blocks = list(pool.map(extract_descriptors, paths))
    package_counts: Counter[str] = Counter()
    for path, descriptors in zip(paths, descriptor_blocks, strict=True):
        package_counts[path.parent.name] += len(descriptors)
    log_progress(f"descriptors per package: {dict(package_counts.most_common())}")
    return split_pool(np.concatenate(descriptor_blocks))
